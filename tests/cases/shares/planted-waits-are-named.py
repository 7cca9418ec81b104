#!/usr/bin/env python3
# Runs alone.
"""A user must be able to ask why a job is slow. Each cause is planted in turn, and the job's time must go to that state.
Each job's states must also add up to its threads times its life."""
from contextlib import suppress

from rig import *

PROGRAM = build(Path(__file__).with_name("planted_waits.c"))
QUEUED = ["cpu_free_here", "cpu_free_elsewhere", "behind_runtime", "behind_other_tenant", "behind_own_threads"]
STATES = ["peer", "log", "checkpoint", "move", "memory", "store", "recovery", "start", "suspended", "sleep"]
misses = []


def totals(job):
    return cluster.listing("jobs", job)[0]["thread_time"]["total_s"]


def start(kind, threads=1, *flags):
    job = cluster.detach("-n", threads, *flags, PROGRAM, "--", kind)
    if not until(lambda: cluster.call("logs", job)[1].count("begun") >= threads, 60):
        cannot_tell(f"the {kind} job did not start")
    return job


def await_reports():
    """Until the leader has heard all that has happened on the nodes. A report may have been made before it was asked for, hence two."""
    def reported():
        return {it["name"]: it["reported_at"] for it in cluster.listing("nodes") if it["name"] in cluster.running}

    for _ in range(2):
        time.sleep(0.2)  # A node brings its accounts up to date no more often.
        before = until(reported, 60)
        until(lambda before=before: all(reported().get(name, 0) > at for name, at in before.items()), 60)


def expect(state, job, least, rivals=None, during=lambda: time.sleep(3), unjudged=()):
    """The state must take `least` of the time, and more than any rival. Any job may also be queued."""
    await_reports()
    before = totals(job)
    during()
    grown = {it: time_s - before.get(it, 0) for it, time_s in totals(job).items() if it not in unjudged}
    parts = {it: round(time_s / sum(grown.values()), 3) for it, time_s in grown.items() if time_s > 0}
    rivals = [it for it in parts if it not in ["running", *QUEUED]] if rivals is None else rivals
    print(state, parts, flush=True)
    if parts.get(state, 0) < max([least, *(parts.get(it, 0) for it in rivals)]):
        misses.append(f"{state} was planted, and the time went to {parts}")


def end(job, threads=None):
    cluster.call("cancel", job, limit=None)
    info = cluster.listing("jobs", job)[0]
    total_s, life_s = sum(info["thread_time"]["total_s"].values()), info["ended_at"] - info["started_at"]
    print(f"  {total_s:.2f} s in {life_s:.2f} s:", info["thread_time"]["total_s"])
    if threads and abs(total_s / threads - life_s) > 0.5 + 0.05 * life_s:
        misses.append(f"{threads} threads lived for {life_s:.1f} s, and their states add up to {total_s:.1f} s")


def signal_workers(number):
    for pid in [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


with Cluster(nodes=3, cpus=0.2, memory="512MiB") as cluster:
    job = start("sleep")
    if "thread_time" not in cluster.listing("jobs", job)[0]:
        verdict(False, "a job does not say what its threads' time went to")
    expect("sleep", job, 0.9)
    if "sleep" not in cluster.call("jobs")[1] or "sleep" not in cluster.call("share")[1]:
        misses.append("`jobs` or `share` does not show the wait")
    cluster.call("suspend", job)
    expect("suspended", job, 0.9)
    end(job, 1)

    for kind, threads, least, rivals in [("peer", 4, 0.6, None), ("log", 2, 0.05, []), ("checkpoint", 1, 0.1, None), ("store", 1, 0.005, None)]:
        job = start(kind, threads, "--recovery", "thread")
        expect(kind, job, least, rivals)
        end(job, threads)
    job = start("spawn")
    # The parent waits for just as long as its child sleeps, and each child's exit is recorded while the next one runs.
    expect("spawn", job, 0.4, [it for it in STATES if it != "sleep"], unjudged=["exit"])
    end(job)

    job = start("hold")
    expect("move", job, 0.02, ["start", "recovery", "exit"], lambda: [*(cluster.call("move", job, "--to", it) for it in cluster.nodes * 2), await_reports()])
    end(job, 1)

    job = start("spin", 3)
    signal_workers(signal.SIGSTOP)
    expect("cpu_free_here", job, 0.1, [], lambda: time.sleep(1.5))
    signal_workers(signal.SIGCONT)
    cluster.call("move", job, "--to", "node0")
    expect("cpu_free_elsewhere", job, 0.05, ["behind_other_tenant"])
    cluster.call("drain", "node1")
    cluster.call("drain", "node2")
    expect("behind_own_threads", job, 0.7, QUEUED)
    cluster.call("tenant", "add", "heavy", "--weight", 9)
    rival = start("spin", 1, "--tenant", "heavy")
    expect("behind_other_tenant", job, 0.02, ["cpu_free_elsewhere"])
    end(rival, 1)
    end(job, 3)

    first = start("large")
    until(lambda: cluster.listing("jobs", first)[0]["memory_bytes"] > 300 << 20, 30)
    job = start("large")
    expect("memory", job, 0.9, during=lambda: time.sleep(1.5))
    end(job, 1)
    end(first, 1)

    job = start("sleep")
    cluster.call("undrain", "node1")
    expect("recovery", job, 0.5, during=lambda: [cluster.kill("node0"), time.sleep(3)])
    until(lambda: [it["node"] for it in cluster.listing("threads", job)] == ["node1"], 60)
    end(job, 1)

verdict(not misses, "; ".join(misses) or "every planted cause was named, and the states add up")
