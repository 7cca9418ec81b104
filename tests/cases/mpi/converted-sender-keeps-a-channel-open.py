#!/usr/bin/env python3
"""A child's argument has several Senders, and `#[serde(from)]` replaces each with a clone. Once the child is joined, the channel must be disconnected."""
import shutil
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import BIN, SCRATCH, Cluster, verdict

crate = SCRATCH / "converted-senders"
(crate / "src").mkdir(parents=True)
shutil.copy(Path(__file__).with_name("converted-senders.rs"), crate / "src/main.rs")
shutil.copy("examples/Cargo.lock", crate)
(crate / "Cargo.toml").write_text('[package]\nname = "converted-senders"\nversion = "0.1.0"\nedition = "2024"\n[workspace]\n'
                                  f'[dependencies]\ntidewater = {{ path = "{Path("crates/sdk").resolve()}" }}\n'
                                  'serde = { version = "1", features = ["derive"] }\n')
program = subprocess.check_output([BIN, "build"], cwd=crate, text=True).strip()

with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, limit=200)
verdict(status == 0 and out.split() == ["Ok(7)"] * 3 + ["Err(Disconnected)"], f"status {status}, and the receiver got {out.split()}. {err.strip()}")
