#!/usr/bin/env python3
"""A child's argument has a field that serde leaves out when it is empty. The child should get the same value.
Before the fix its fields are shifted, and it returns a wrong sum."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

crate = SCRATCH / "skipped-field"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("skipped-field.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "skipped-field"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n'
                                  'serde = { version = "1", features = ["derive"] }\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    status, out, _ = cluster.call("run", program)
if status != 0 or out.split()[:1] != ["4321"]:
    cannot_tell("it fails with the field present too")
verdict(out.split()[1] == "4321", f"the child's sum is {out.split()[1]}, where 4321 is right")
