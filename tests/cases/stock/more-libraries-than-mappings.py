#!/usr/bin/env python3
"""A job's threads together need more mappings for their libraries than its two workers may have. Some must wait for the others,
and all must finish, whether the libraries are linked or are loaded later."""
import shutil
from pathlib import Path

from stock_rig import SCRATCH, Cluster, gcc, verdict

LIBRARIES = 100
threads = min(int(Path("/proc/sys/vm/max_map_count").read_text()), 65_530) * 5 // 2 // (2 * LIBRARIES)
first = gcc("plugin.c", "lib/0.so", "-shared")
libraries = [first, *(shutil.copy(first, SCRATCH / f"lib/{nth}.so") for nth in range(1, LIBRARIES))]
with Cluster(nodes=2, cpus=2, memory="8GiB") as cluster:
    for words in [gcc("crowd.c", "linked", "-Wl,--no-as-needed", *libraries)], ["--image", "lib", gcc("crowd.c", "late"), "--", *libraries]:
        status, out, err = cluster.call("run", "-n", threads, *words, limit=240)
        if (status, out) != (0, "done\n" * threads):
            verdict(False, f"the job gave {status}, and {out.count('done')} of {threads} threads finished: {err[-400:]}")
verdict(True, f"{threads} threads of {LIBRARIES} libraries finished on two nodes, both ways")
