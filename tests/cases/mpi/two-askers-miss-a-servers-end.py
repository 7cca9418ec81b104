#!/usr/bin/env python3
"""Two OS threads each wait for the answer to a request whose server ends without decoding it. Both must get RecvError, whether or not their
thread has ever been preempted. For that their waits must end when the job stands still, so that they ask after the server."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "askers"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("two-askers.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "askers"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

RIGHT = (0, "Err(RecvError)\n" * 2)
with Cluster(nodes=2, cpus=1) as cluster:
    if cluster.call("run", program, "--", 1)[:2] != RIGHT:
        cannot_tell("it fails with no preemption too")
    status, out, _ = cluster.call("run", program, "--", 1_000_000_000, limit=int(os.environ.get("LIMIT", 40)))
verdict((status, out) == RIGHT, f"status {status} (None is a hang), and it printed {out!r}")
