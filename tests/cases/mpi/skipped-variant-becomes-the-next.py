#!/usr/bin/env python3
"""Values of types with serde's attributes must arrive as they were sent: a variant after a skipped one, a list after a field that is not written,
a struct in a tagged enum, and a Sender in an untagged one. A Sender that is not read must not keep its channel open,
and a flattened field, or an untagged value that would change, must be refused."""
import pathlib
import shutil
import subprocess
import sys

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import BIN, SCRATCH, Cluster, verdict

crate = SCRATCH / "attributes"
(crate / "src").mkdir(parents=True)
shutil.copy(pathlib.Path(__file__).with_name("attributes.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "attributes"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{pathlib.Path("crates/sdk").resolve()}" }}\n'
                                  'serde = { version = "1", features = ["derive"] }\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

task = "Task { attempts: 0, values: [2, 30, 400] }"
sent = ["Add(6, 7)", task, f"Run {{ task: {task}, limit: Some(None) }}"]
right = [value for value in sent for _ in range(2)] + ["Err(true)", "[0, 1, 2]", "[Ok(7), Err(Disconnected)]", "Err(true)"]
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program)
verdict(status == 0 and out.splitlines() == right, f"status {status}, the values {out.splitlines()}, and {err!r}")
