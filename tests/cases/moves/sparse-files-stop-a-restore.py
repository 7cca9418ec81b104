#!/usr/bin/env python3
"""A small thread has mapped the first pages of many long, sparse files. Restoring it takes page tables only for what it holds.

The addresses that are kept for the rest of each file would take 125 MiB of tables, and a node kills a worker that takes much memory unasked."""
from contextlib import suppress
from pathlib import Path

from rig import Cluster, build, cannot_tell, skip, until, verdict

FILES, FILE_MIB, MOST_TABLES_MIB = 500, 128, 32


def steps():
    return cluster.call("logs", job)[1].count("step")


def tables_mib():
    sizes = [0]
    for pid in [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]:
        with suppress(OSError, IndexError):
            sizes.append(int(Path(f"/proc/{pid}/status").read_text().split("VmPTE:")[1].split()[0]) >> 10)
    return max(sizes)


# Only a restore from the node's own disk lands before its pages.
cluster = Cluster(nodes=1, cpus=1)
cluster.commands["node0"].append("--single-machine")
with cluster:
    if "cannot track written pages" in cluster.log("node0"):
        skip("without userfaultfd no thread lands before its pages")
    job = cluster.detach(build(Path(__file__).with_name("header-mapper.c")), "--", FILES, FILE_MIB)
    until(steps, 90) or cannot_tell(f"the job did not start: {cluster.call('logs', job)[2]}")
    status, _, err = cluster.call("suspend", job)
    status == 0 or cannot_tell(f"suspend had status {status}: {err}")
    before = steps()
    status, _, err = cluster.call("resume", job)
    status == 0 or cannot_tell(f"resume had status {status}: {err}")
    went_on = until(lambda: steps() > before + 2, 120)
    verdict(went_on and tables_mib() < MOST_TABLES_MIB, f"it went from step {before} to {steps()}, with {tables_mib()} MiB of page tables")
