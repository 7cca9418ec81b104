#!/usr/bin/env python3
"""Random sequences of calls must get their native answers while the thread is moved and its nodes are killed."""
import tempfile

from stock_rig import SEED, disturb, gcc, mixed_cluster, native, verdict

SCRIPT = 'for family in mappings files signals pipes; do "$0" "$1" $family 1000 400; done'

program = gcc("../programs/random-calls.c", "random-calls", "-pthread")
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    wanted = native("bash", "-c", SCRIPT, program, folder)
with mixed_cluster(cpus=1) as cluster:
    job = cluster.detach("--checkpoint-every", "1s", "--with", program, "bash", "--", "-c", SCRIPT, program, "/tmp")
    faults = disturb(cluster, job)
    status, _, why = cluster.call("wait", job, limit=300)
    _, out, err = cluster.call("logs", job)
wrong = [pair for pair in zip(out.splitlines(), wanted.splitlines()) if pair[0] != pair[1]]
verdict((status, out, err) == (0, wanted, ""), f"with SEED={SEED} and {faults}, the status was {status}: {wrong[:2]} {err} {why}")
