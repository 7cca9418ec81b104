#!/usr/bin/env python3
"""An ordinary user's job makes a read-only folder writable and removes it, and unlocks a file to add a line. Both must be applied."""
import os
import subprocess

from change_rig import WORK, texts, write
from rig import BIN, Cluster, verdict

write({"raw/reads": "x\n", "table": "a\n"})
(WORK / "raw").chmod(0o555)
(WORK / "table").chmod(0o444)
as_user = ["setpriv", "--bounding-set=-dac_override"] if os.geteuid() == 0 else []
script = "chmod u+w raw table; rm -r raw; echo b >> table; chmod u-w table"
with Cluster(nodes=2, cpus=1) as cluster:
    done = subprocess.run([*as_user, BIN, "run", "bash", "--", "-ec", script], cwd=WORK, capture_output=True, text=True, check=False,
                          stdin=subprocess.DEVNULL, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
verdict((done.returncode, texts()) == (0, {"table": "a\nb\n"}), f"run gave {done.returncode} and {done.stderr!r}, and left {texts()}")
