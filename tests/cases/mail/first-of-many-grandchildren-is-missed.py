#!/usr/bin/env python3
"""A parent joins a child, which has joined a child that sent the parent a large value, and then 4,096 that sent it small ones on another channel.
`try_iter` should find the large one."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "joined"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("joined.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "joined"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=3, cpus=1) as cluster:
    status, out, _ = cluster.call("run", "--env", "CROWD=1", program, "--", 1, 1, 20_000_000, 0)
    verdict((status, out) == (0, "1\n"), f"it counted {out.strip()} of 1 value, and ended with status {status}")
