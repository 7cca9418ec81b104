#!/usr/bin/env python3
# Runs alone.
"""A node with an arbiter and no privilege must divide its cores by weight and leave none idle, for ranks in lockstep and for a
program at fixed addresses. A worker that is stopped or killed while it holds cores must lose them. A tenant that is left alone needs no grants."""
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from arbiter_rig import CORES, Withheld, arbitrated_node, needs_grants, workers
from host_steal import is_fair
from kernel_shares import mean_cpus, submit
from rig import SCRATCH, build, until, verdict

HERE = Path(__file__).parent
loads, lockstep, fixed = build(HERE / "loads.c"), build(HERE / "lockstep.c"), SCRATCH / "fixed"
subprocess.run(["gcc", "-no-pie", "-x", "c", "-", "-o", fixed], input=b"int main(void) { for (;;); }", check=True)


def expect(what, jobs, parts):
    time.sleep(1)
    withheld = Withheld(cluster)
    got, stolen = mean_cpus(cluster, jobs, 5), withheld.part()
    print(what, got)
    if not all(is_fair(got[tenant], part * CORES, stolen) for tenant, part in parts.items()):
        verdict(False, f"{what}, the tenants got {got} of {CORES} cores, and were due the parts {parts}")


def await_grants(*jobs):
    if not until(lambda: all(needs_grants(cluster, job) for job in jobs), 30):
        verdict(False, "two tenants contend, and their runners have not been granted cores")


with arbitrated_node() as cluster:
    jobs = {name: submit(cluster, loads, name, weight, 8, "spin", 1) for name, weight in [("heavy", 4), ("light", 1)]}
    time.sleep(3)
    withheld = Withheld(cluster)
    got, stolen = mean_cpus(cluster, jobs, 10), withheld.part()
    print("with weights of 4 and 1", got)
    if abs(got["light"] / sum(got.values()) / 0.2 - 1) > 0.05 or sum(got.values()) < 0.95 * (1 - stolen) * CORES:
        verdict(False, f"of 1.6 and 0.4 CPUs, the tenants got {got}")
    # Whoever holds the cores when the node stops must not keep them for the rest of the lease.
    cluster.running["node0"].send_signal(signal.SIGSTOP)
    try:
        time.sleep(0.4)
        got = mean_cpus(cluster, jobs, 1)
    finally:
        cluster.running["node0"].send_signal(signal.SIGCONT)
    print("with the node stopped", got)
    if got["heavy"] > 1.8 or got["light"] > 0.7:
        verdict(False, f"while their node was stopped, tenants that are due 1.6 and 0.4 CPUs got {got}")
    for job in jobs.values():
        cluster.call("cancel", job)
    if not until(lambda: not any(workers(cluster, job) for job in jobs.values()), 60):
        verdict(False, "the workers outlived their jobs")

    jobs = {"borrower": submit(cluster, loads, "borrower", 1, 8, "spin", 1), "ranks": submit(cluster, lockstep, "ranks", 3, 4)}
    await_grants(*jobs.values())
    expect("beside ranks in lockstep", jobs, {"borrower": 0.25, "ranks": 0.75})
    if f"pid {cluster.running['node0'].pid} has an arbiter" not in (said := cluster.call("doctor")[1]):
        verdict(False, f"doctor does not say that the node has an arbiter: {said}")

    cluster.call("cancel", jobs.pop("ranks"))
    if not until(lambda: not needs_grants(cluster, jobs["borrower"]), 30):
        verdict(False, "the borrower is alone, and its runners are still pinned")

    jobs["fixed"] = submit(cluster, fixed, "fixed", 2, 5)
    until(lambda: len(workers(cluster, jobs["fixed"])) == 5, 30)
    await_grants(*jobs.values())
    expect("beside five processes of one job", jobs, {"borrower": 1 / 3, "fixed": 2 / 3})

    # This comes last, since the planner will want to make it up to that tenant.
    for number in [signal.SIGSTOP, signal.SIGKILL]:
        for pid in workers(cluster, jobs["fixed"]):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        if number == signal.SIGKILL:
            cluster.call("cancel", jobs["fixed"])
        expect(f"after {number.name} to those processes", jobs, {"borrower": 1})
    verdict(True, "each tenant had its share throughout")
