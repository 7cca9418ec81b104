#!/usr/bin/env python3
"""A job fills its tenant's storage, and then shortens its file to make room. That must work, as on any full disk."""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import Cluster, cannot_tell, verdict

SCRIPT = "head -c 200M /dev/urandom > /tmp/large && exit 9; truncate -s 40000001 /tmp/large"
with Cluster(nodes=2, memory="512MiB") as cluster:
    cluster.call("tenant", "add", "lab", "--max-storage", "50MiB")
    status, _, err = cluster.call("run", "--tenant", "lab", "--with=head", "--with=truncate", "bash", "--", "-c", SCRIPT)
if status == 9:
    cannot_tell("the storage was not filled")
verdict(status == 0, f"status {status}: {err[-90:]!r}")
