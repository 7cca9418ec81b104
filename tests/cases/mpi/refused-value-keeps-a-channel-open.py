#!/usr/bin/env python3
"""A child's argument has a Sender and a skipped variant, so `spawn` gives an error. The only Sender has then been dropped, so its receiver
must find the channel disconnected, as it does after any other refused spawn. It waits for ever instead."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "fields"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("fields.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "fields"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n'
                                  'serde = { version = "1", features = ["derive"] }\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    if cluster.call("run", program, "--", "sender")[:2] != (0, "4321\nErr(Disconnected)\n"):
        cannot_tell("it fails with another variant too")
    status, out, _ = cluster.call("run", program, "--", "refused-sender")
verdict(status == 0 and out == "refused\nErr(Disconnected)\n", f"status {status}, and the program said {out.split()}")
