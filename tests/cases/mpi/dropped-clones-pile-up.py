#!/usr/bin/env python3
"""A thread keeps one Sender, and sends each of a million values through a clone that it drops at once. As with std's channels, that should
take no memory. Before the fix the receiver remembers every clone, and the thread passes its cap of 8 MiB."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "clones"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("clones.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "clones"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    if cluster.call("run", "--memory", "8MiB", program, "--", "plain", limit=120)[:2] != (0, "1000000\n"):
        cannot_tell("it fails without clones too")
    status, out, err = cluster.call("run", "--memory", "8MiB", program, "--", "clones", limit=120)
verdict((status, out) == (0, "1000000\n"), f"status {status}. {err.strip().splitlines()[:1]}")
