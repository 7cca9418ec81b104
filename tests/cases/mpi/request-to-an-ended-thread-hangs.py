#!/usr/bin/env python3
"""A request that holds a Sender for its answer goes to a thread that has returned, and is not joined. As with std's channels the Sender must be
dropped, so that the wait for the answer ends with an error.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "late-request"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("late-request.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "late-request"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, "--", "ended", limit=40)
    verdict((status, out) == (0, "Ok(1)\nErr(RecvError)\n"), f"it printed {out!r}, and ended with status {status}: {err.strip()}")
