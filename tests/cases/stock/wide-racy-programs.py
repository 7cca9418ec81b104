#!/usr/bin/env python3
"""Racy programs, which check themselves, run side by side in a rank with --cpus. It is moved, suspended and killed meanwhile."""
from stock_rig import SEED, disturb_ranks, gcc, mixed_cluster, verdict

program = gcc("../../programs/native/parallel.c", "parallel", "-pthread")
MODES = "frequent_writes", "rare_writes", "mutexes", "first_stores", "forks", "changing_bytes", "signals", "clocks", "everything"
# Each round takes the same work on any machine, and the sleep leaves time for the faults.
script = "set -e; for round in 1 2 3 4 5 6; do sleep 3 & pids=$!; "
script += "".join(f"./parallel {mode} 2 24 > /dev/null & pids+=\" $!\"; " for mode in MODES)
script += "for pid in $pids; do wait $pid; done; echo $round; done"
with mixed_cluster(cpus=3) as cluster:
    job = cluster.detach("--cpus", 3, "--checkpoint-every", "1s", "--input", program.name, "--with=sleep", "bash", "--", "-c", script)
    disturb_ranks(cluster, job)
    _, out, err = cluster.call("logs", job)
verdict(out.split() == list("123456"), f"with SEED={SEED}, it printed {out!r} and {err[-300:]!r}")
