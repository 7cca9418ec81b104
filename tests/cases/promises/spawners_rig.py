"""Moves and crashes two parents of short children, under a quota with no thread to spare. No spawn may be refused, no sum that
was shown may be taken back, and each child that prints must do so once."""
import itertools
import pathlib
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from rig import Cluster, build, verdict


def check(width, prints, round_size, has_odd_children):
    """A parent has `width` children at a time. In each round of children, the one of the number `prints` does so."""
    defined = {"WIDTH": width, "PRINTS": prints, "ROUND": round_size, "HAS_ODD_CHILDREN": int(has_odd_children)}
    program = build(pathlib.Path(__file__).with_name("short-children.c"), *(f"-D{name}={value}" for name, value in defined.items()))
    with Cluster(nodes=3, cpus=1) as cluster:
        cluster.call("tenant", "set", "default", "--max-threads", 2 * (1 + width))
        job = cluster.detach("-n", 2, "--checkpoint-every", "2s", program, "--", 25)
        for step in range(12):
            time.sleep(1.5)
            node = cluster.nodes[step % 3]
            cluster.call("move", job, "--rank", step % 2, "--to", node)
            if step % 4 == 1:
                time.sleep(0.7)
                cluster.kill(node)
                cluster.start(node)
        status = cluster.call("wait", job, limit=120)[0]
        _, out, err = cluster.call("logs", job)

    lines = [line.split() for line in out.splitlines()]
    counts = {rank: int(rest[0]) for kind, rank, *rest in lines if kind == "count"}
    if status != 0 or len(counts) != 2:
        verdict(False, f"status {status}: {err}")
    for me, count in counts.items():
        sums = [rest for kind, rank, *rest in lines if (kind, rank) == ("sum", me)]
        printed = [int(rest[0]) for kind, rank, *rest in lines if (kind, rank) == ("child", me)]
        if any(earlier[1] != later[0] for earlier, later in itertools.pairwise(sums)) or printed != list(range(prints, count, round_size)):
            verdict(False, f"rank {me} showed {sums}, and of {count} children these printed: {printed}")
    verdict(True, f"the ranks joined {list(counts.values())} children")
