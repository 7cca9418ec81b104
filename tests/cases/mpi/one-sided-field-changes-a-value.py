#!/usr/bin/env python3
"""A child's argument has a field that serde leaves out on one side only: in a tuple struct, by `skip_serializing`, or by `skip_deserializing`.
The child should get the same value, though the tuple struct, whose fields have no names, may be refused."""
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
    if cluster.call("run", program, "--", "whole")[:2] != (0, "4321\n"):
        cannot_tell("it fails with every field present too")
    runs = {kind: cluster.call("run", program, "--", kind) for kind in ("tuple", "unwritten", "unread")}
wrong = {kind: out.strip() for kind, (status, out, _) in runs.items() if status != 0 or (out != "4321\n" and (kind, out) != ("tuple", "refused\n"))}
verdict(not wrong, f"4321 is right, and these sums were wrong: {wrong}")
