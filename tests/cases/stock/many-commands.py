#!/usr/bin/env python3
"""A script runs 100,000 commands in a little memory. Its last ones are where its first were, and its worker gains no mappings."""
import os
from functools import partial
from pathlib import Path

from stock_rig import SCRATCH, Cluster, native, until, verdict

# Cargo sets it for the suite, and every command would then search four more folders for its libraries.
os.environ.pop("LD_LIBRARY_PATH", None)

SCRIPT = """(while :; do sleep 1000; done) &
for round in 0 1 2 3 4 5 6 7 8 9; do
    count=0
    while [ $((count += 1)) -le 9000 ]; do where > /dev/null; done
    while [ $((count += 2)) -le 10001 ]; do unused=$(where | where); done
    where
done
kill $!
sleep 1000"""
(SCRATCH / "where.c").write_text('#include <stdio.h>\nint main(void) { printf("%p\\n", (void *)main); }\n')
native("gcc", "-O2", "-fPIE", "-pie", "where.c", "-o", "where")


def mappings():
    pids = [pid for node in cluster.nodes for pid in cluster.family(node)[1:]]
    return max(len(Path(f"/proc/{pid}/maps").read_text().splitlines()) for pid in pids)


def places(count):
    lines = cluster.call("logs", job)[1].split()
    return lines if len(lines) >= count else None


with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--memory=16MiB", "--with=./where", "--with=sleep", "sh", "--", "-c", SCRIPT)
    for count in range(1, 11):
        if not (seen := until(partial(places, count), 120)):
            verdict(False, f"the script stalled in round {count}: {cluster.call('logs', job)}")
        if count == 1:
            early = mappings()
    late = mappings()
verdict(len(set(seen)) == 1 and late < early + 30, f"commands were at {set(seen)}, and {early} mappings became {late}")
