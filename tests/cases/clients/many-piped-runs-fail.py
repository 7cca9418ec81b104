#!/usr/bin/env python3
"""An ordinary user's `zcat f | timeout 1h tidewater run ...`, many at once, fail with a bare "Operation not permitted". They worked under 0.2.0.

Each run grows its pipe to 1 MiB, and needs a twin of that size every 20 ms. Past `pipe-user-pages-soft` (64 MiB by default) Linux refuses the twin, and that is fatal.
Needs root, to become another user. With CONTROL=1 there are only 8 runs.
"""
# Needs root.
import os
import shutil
import subprocess
from pathlib import Path

from client_rig import CONTROL, PROJECT
from rig import BIN, SCRATCH, Cluster, until, verdict

limit = int(Path("/proc/sys/fs/pipe-user-pages-soft").read_text()) // 256
count, user = 8 if CONTROL else min(limit, 192) or 8, 60000 + os.getpid() % 4000
SCRATCH.chmod(0o755), PROJECT.chmod(0o777)
with Cluster(nodes=2, cpus=1) as cluster:
    env = {"PATH": "/usr/bin:/bin", "TMPDIR": str(PROJECT), "HOME": str(PROJECT), "TIDEWATER_CONFIG": shutil.copy(cluster.config, PROJECT)}
    os.chown(env["TIDEWATER_CONFIG"], user, user)
    gate, opener = os.pipe()
    runs = []
    for nth in range(count):
        # The first part passes 64 KiB, so it is through only once `run` has got to its pipe.
        script = f"{{ head -c 70000 /dev/zero; : > begun{nth}; read -r _; }} | timeout 300 {BIN} run --queue wc -- -c > out{nth} 2>&1"
        runs.append(subprocess.Popen(["bash", "-c", script], stdin=gate, cwd=PROJECT, env=env, user=user, group=user))
        until((PROJECT / f"begun{nth}").exists, 20)
    os.close(opener)
    failed = [(PROJECT / f"out{nth}").read_text() for nth, it in enumerate(runs) if it.wait()]
verdict(not failed, f"{len(failed)} of {count} runs failed: {list(set(failed))[:2]}")
