#!/usr/bin/env python3
# Expected to fail.
"""`cp` gives a copy its source's mode, as `sed -i` and compressors do. So the copy of an input with mode 0600 must arrive with that mode."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, cannot_tell, verdict

secret = SCRATCH / "secret"
secret.write_text("private\n")
secret.chmod(0o600)
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "--input", secret, "cp", "--", "secret", "copy", limit=300)
if status != 0:
    cannot_tell(f"the job had status {status}. {err.strip()}")
mode = (SCRATCH / "copy").stat().st_mode & 0o777
verdict(mode == 0o600, f"the copy has mode {mode:04o}")
