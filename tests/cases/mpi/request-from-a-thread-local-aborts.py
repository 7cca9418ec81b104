#!/usr/bin/env python3
"""The destructor of a `thread_local!` value sends a request that holds a Sender. It should be answered, as it is from any other destructor.
The program aborts instead, since a `thread_local!` of the SDK's has been destroyed first."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "flush"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("flush.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "flush"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    if cluster.call("run", program, "--", "plain")[:2] != (0, "42\n"):
        cannot_tell("it fails with the client on the stack too")
    status, out, err = cluster.call("run", program, "--", "local")
verdict((status, out) == (0, "42\n"), f"status {status}, and it printed {out!r}. {' '.join(err.split())}")
