#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""An array may have a million tasks, and `logs --label` starts each of their lines with TASK.THREAD (QUEUE.md). No fault.

Each of 400 tasks prints 500 kB in short lines. `logs --label` then takes as much memory as all that output, so it dies of a large array's
log, and so does `run --label`. CONTROL=1 leaves the flag out.

Cause: `Printer::record` in crates/cli/src/follow.rs drains each thread's buffer but never removes it, so each keeps the size of the
largest record that it has held."""
import os
import subprocess

from own_limits import keep_in_memory
from rig import BIN, SCRATCH, Cluster, missed, verdict

TASKS, SIZE = 400, 500_000
keep_in_memory(2)
(SCRATCH / "lines").write_text(("x" * 99 + "\n") * (SIZE // 100))
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach(f"--array=1-{TASKS}", "--input=lines", "dd", "--", "if=lines", f"bs={SIZE}", "status=none")
    cluster.call("wait", job, limit=300)[0] == 0 or missed("the array did not succeed in time")
    words = [BIN, "logs", job, *([] if os.environ.get("CONTROL") else ["--label"])]
    logs = subprocess.Popen(words, stdout=subprocess.DEVNULL, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    _, status, used = os.wait4(logs.pid, 0)
status == 0 or missed(f"`logs` gave {status}")
verdict(used.ru_maxrss * 1024 < TASKS * SIZE / 2, f"`logs` took {used.ru_maxrss >> 10} MiB to print {TASKS * SIZE >> 20} MiB")
