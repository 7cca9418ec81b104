#!/usr/bin/env python3
"""Two values must arrive as they were sent, or be refused. One has a field that `skip_serializing_if` leaves out, and whose default is another value.
The other has a variant that is written like an earlier one, directly inside a tagged enum."""
import shutil
import subprocess
from pathlib import Path

from rig import BIN, SCRATCH, Cluster, verdict

crate = SCRATCH / "left-out-field"
(crate / "src").mkdir(parents=True)
shutil.copy(Path(__file__).with_name("left-out-field.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "left-out-field"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n'
                                  'serde = { version = "1", features = ["derive"] }\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, _ = cluster.call("run", program)
verdict((status, out) == (0, ""), f"status {status}. {' '.join(out.split())}")
