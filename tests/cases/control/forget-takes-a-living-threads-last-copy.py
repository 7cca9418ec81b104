#!/usr/bin/env python3
"""Two of three nodes are retired: each is drained, stopped and forgotten. They hold both copies of a running thread's checkpoint, and the one machine that is left can
take no new one. `forget` must refuse the second, and the job must outlive a reboot of the third. With the argument `control`, the second is not forgotten.
A drain now moves a copy to the third, so this is also tried with no drains."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "nap.c").write_text('#include <stdio.h>\n#include <unistd.h>\n#include <tidewater.h>\n'
                               'int main(void) { tw_checkpoint(); dprintf(1, "saved\\n"); sleep(20); return 0; }')
program = build(SCRATCH / "nap.c")
for drains in False, True:
    with Cluster(nodes=3) as cluster:
        job = cluster.detach(program)
        until(lambda: "saved" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
        first, second = holders = cluster.listing("threads", job)[0]["holders"]
        third = next(it for it in cluster.nodes if it not in holders)
        for words in [["drain", node] for node in holders] if drains else [["move", job, "--to", third]]:
            cluster.call(*words)[0] == 0 or cannot_tell(f"{words} failed")
        cluster.kill(*holders)
        until(lambda: sum(it["state"] == "down" for it in cluster.listing("nodes")) == 2, 30) or cannot_tell("the nodes are not down")
        has_copy = third in cluster.listing("threads", job)[0]["holders"]
        drains or not has_copy or cannot_tell("the move took a copy along")
        forgot = [cluster.call("forget", node)[0] for node in ([first] if sys.argv[1:] else holders)]
        cluster.kill(third)
        cluster.start(*cluster.nodes)
        status, _, err = cluster.call("wait", job, limit=60)
        if status != 0 or (forgot == [0, 0] and not has_copy):
            verdict(False, f"`forget` had the statuses {forgot}, and the job {status}, though every node came back with its disk. {err.strip()}")
verdict(True, "`forget` kept the last copy, with drains and without")
