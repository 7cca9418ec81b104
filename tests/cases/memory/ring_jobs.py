"""What the cases in this folder ask of a job that runs ring.c."""
from pathlib import Path

from rig import build, cannot_tell, until, verdict

RING = build(Path(__file__).with_name("ring.c"))


def info(cluster, job):
    return next((it for it in cluster.listing("jobs") if it["id"] == job), {})


def start(cluster, ranks, *words, options=()):
    """Returns once every rank has its heap."""
    job = cluster.detach("-n", ranks, *options, RING, "--", *words)
    if not until(lambda: cluster.call("logs", job)[1].count("held") == ranks, 60):
        cannot_tell(f"a job did not get its memory: {info(cluster, job)}")
    return job


def demand(holds, why):
    if not holds:
        verdict(False, why)


def demand_right_end(cluster, job, ranks, rounds, limit=90):
    """The job must succeed, and have printed each rank's rounds once and in order."""
    status, _, err = cluster.call("wait", job, limit=limit)
    demand(status == 0, f"a job had status {status} (None is a hang): {' '.join(err.split())} {cluster.call('logs', job)[2]!r}")
    lines = [line.split() for line in cluster.call("logs", job)[1].splitlines()]
    for rank in range(ranks):
        demand([int(it[1]) for it in lines if it[0] == str(rank)] == list(range(rounds)), f"rank {rank} lost or repeated a round")
    # Output that is repeated is not shown again, but progress is counted again.
    demand(info(cluster, job)["progress"] <= ranks * rounds, f"work was repeated: {info(cluster, job)}")
