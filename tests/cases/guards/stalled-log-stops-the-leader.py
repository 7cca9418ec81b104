#!/usr/bin/env python3
"""With three controllers, one machine's trouble must not stop the cluster: a leader that cannot work gives way to another.

The collector that reads the leader's standard error stops reading, so that pipe is full. Then a job is submitted. It should run.

Each line used to be written at once, and `State::admit` (controller/src/state/admission.rs) logs while it holds the leader's one lock. The term's beats
need no lock, so they kept the term for a leader that decided nothing. CONTROL=1 keeps reading the pipe."""
from guards_rig import CONTROL, ORDINARY, LogPipe, await_leader
from rig import Cluster, build, missed, verdict

PATIENCE_S = 120
program, cluster = build(ORDINARY), Cluster(nodes=2, heads=3)
pipes = [LogPipe(cluster, f"head{nth}") for nth in range(3)]
with cluster:
    if cluster.call("run", program, "--", "say", "hello", limit=120)[:2] != (0, "hello\n"):
        missed("a job fails even without the fault")
    leader = await_leader(cluster)
    if not CONTROL:
        pipes[leader].stall()
    status, out, _ = cluster.call("run", program, "--", "say", "hello", limit=PATIENCE_S)
    if (status, out) != (0, "hello\n"):
        listing = "works" if cluster.call("nodes", limit=5)[0] == 0 else "gets no answer either"
        terms = sum(cluster.log(f"head{nth}").count("leading in term") for nth in range(3))
        verdict(False, f"a trivial job gave {status} after up to {PATIENCE_S} s, `tidewater nodes` {listing}, and the cluster has had {terms} term")
verdict(True, "the job ran")
