#!/usr/bin/env python3
"""A thread unmaps 10,000 runs of 3 MiB. Each must fault, also after a move. With so many that its worker has no mappings for them, it must fail and say why."""
from pathlib import Path

from rig import Cluster, build, until, verdict

program = build(Path(__file__).with_name("aimed.c"))
with Cluster(nodes=3, cpus=1) as cluster:
    job = cluster.detach(program, "--", "long", 10000, 3)
    until(lambda: cluster.call("logs", job)[1], 60)
    cluster.call("drain", *[thread["node"] for thread in cluster.listing("threads", job)])
    moved = cluster.call("wait", job, limit=120)[0], cluster.call("logs", job)[1]
    status, out, err = cluster.call("run", program, "--", "long", 20000, 65, limit=120)
is_honest = (status, out) == (0, "20000 fault\n" * 2) or status not in (0, None) and not out and "vm.max_map_count" in err
verdict(moved == (0, "10000 fault\n" * 2) and is_honest, f"the first gave {moved}, and the second {status}, {out!r} and {err[-300:]!r}")
