#!/usr/bin/env python3
"""One head of three dies, and its replacement is first started without --etcd and --peers, as the shipped unit does while its flags file is still empty.
The two sound heads must carry on, and no node may leave them for the newcomer."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("jobs.c"))
with Cluster(nodes=3, heads=3) as cluster:
    def leader():
        link = cluster.call("dashboard")[1]
        return next(index for index, url in enumerate(cluster.urls) if link.startswith(url))

    job = cluster.detach("-n", 3, "--recovery", "thread", program, "--", "tick", 200)
    if not until(lambda: cluster.call("logs", job)[1].count("tick 20\n") == 3, 60):
        cannot_tell("the job did not start")
    first = f"head{leader()}"
    other = next(head for head in ["head0", "head1", "head2"] if head != first)
    cluster.kill(other)
    cluster.wipe(other)
    proper = cluster.commands[other]
    if "--control" not in sys.argv:
        cluster.commands[other] = proper[:proper.index("--peers")]
    cluster.start(other)
    time.sleep(2)
    # Any heartbeat that is half a second late makes its node ask every controller.
    cluster.signal(signal.SIGSTOP, first)
    time.sleep(1)
    cluster.signal(signal.SIGCONT, first)
    time.sleep(6)
    cluster.kill(other)
    cluster.wipe(other)
    cluster.commands[other] = proper
    cluster.start(other)
    status, _, err = cluster.call("wait", job, limit=70)
    lines = sorted(cluster.call("logs", job)[1].splitlines())
    if left := [node for node in cluster.nodes if "joining it" in cluster.log(node)]:
        verdict(False, f"{left} left for the newcomer")
    verdict(status == 0 and lines == sorted(3 * [f"tick {n}" for n in range(200)]), f"status {status}, {len(lines)} of 600 lines; {err.strip()}")
