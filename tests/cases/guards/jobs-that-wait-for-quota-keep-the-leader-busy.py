#!/usr/bin/env python3
# Expected to fail.
# Needs root.
"""One tenant has at most a tenth of the leader's time, and its ordinary use must not stall other tenants. No fault.

A tenant's first job holds most of its quota of memory. It queues 400 jobs of 16 ranks, which all start, since a thread is born small. Then each rank asks
for its memory, and waits for quota, as it should. While they only wait, the leader is busy for most of the time, and every other tenant waits behind that.
The cost is the number of waiting threads times the number of waiting jobs. None of that memory is touched.

Cause: nodes repeat each waiting request five times a second (`on_grant`, node/src/memory/quota.rs), and for each one `waits_for_quota`
(protocol/src/ledger/jobs.rs) has `deadlocked` go through all the tenant's waiting jobs, under the leader's lock and at nobody's charge.
CONTROL=1 has the ranks sleep without asking."""
import time

from guards_rig import CONTROL, ORDINARY, Api, cpu_seconds, digest_of, tenant
from own_limits import keep_in_memory
from rig import Cluster, build, missed, until, verdict

JOBS, RANKS, MOST_PART = 400, 16, 0.25
# On a slow machine this has written gigabytes.
keep_in_memory(2)
program = build(ORDINARY)
with Cluster(nodes=2, cpus=1, memory="64GiB") as cluster:
    lab = tenant(cluster, "lab", "--max-memory", "21GiB")
    first = cluster.detach("--checkpoint-every", "never", program, "--", "reserve", 16 << 10, "say", "up", "rest", config=lab)
    until(lambda: "up" in cluster.call("logs", first)[1], 120) or missed("the first job did not start")
    api, ask_at = Api(cluster, lab), int(time.time()) + 15
    steps = ["at", str(ask_at), *([] if CONTROL else ["reserve", str(5 << 10)]), "rest"]
    job = {"name": "ordinary", "program": digest_of(cluster, program), "ranks": RANKS, "queue": True, "args": steps}
    for nth in range(JOBS):
        api.ask("POST", "/v1/jobs", job | {"key": str(nth)})[0] == 200 or missed(f"job {nth} was refused")
    time.sleep(max(0, ask_at + 6 - time.time()))
    jobs = cluster.listing("jobs")
    started, waiting = sum(it["threads"] > 0 for it in jobs) - 1, sum("quota" in (it["waiting"] or "") for it in jobs)

    def effort():
        status, reply = Api(cluster, cluster.config).ask("GET", "/v1/cluster")
        status == 200 or missed(f"the leader did not give its figures: {reply}")
        return time.time(), reply["effort"]["deciding_s"], cpu_seconds(cluster, "head0")

    before = effort()
    time.sleep(10)
    passed_s, *spent_s = (now - then for now, then in zip(effort(), before))
# The lesser of the two, so that a leader which only waits for a CPU is not taken for a busy one.
part = min(spent_s) / passed_s
verdict(part <= MOST_PART, f"with {started} of the tenant's jobs started and {waiting} waiting for quota, the leader was deciding for {part:.0%} of the time")
