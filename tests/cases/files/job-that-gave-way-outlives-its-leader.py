#!/usr/bin/env python3
"""Three queued jobs each hold 100 MiB of a quota of 400, and then want 250 more. Two must give way on disk, and stay there through a
restart of the leader. One of those is cancelled, and must deliver its file. The other must go on once the third has gone."""
from file_steps import await_line, fetches_whole, info, start
from rig import Cluster, until, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "400MiB", "--max-threads", 1)
    # While this one runs, none can have its second step.
    blocker = start(cluster, "allocate 60 say held sleep 600")
    await_line(cluster, blocker, "held")
    jobs = [start(cluster, "write result 1 allocate 100 say held sleep 8 allocate 250 say grown sleep 600", "--queue") for _ in range(3)]
    # They start together, since one that waited for quota would keep the others queued.
    cluster.call("tenant", "set", "default", "--max-threads", 100)
    for job in jobs:
        await_line(cluster, job, "held")
    cluster.call("cancel", blocker)

    def grown():
        return [job for job in jobs if "grown" in cluster.call("logs", job)[1]]

    until(grown, 90) or verdict(False, "no job got its memory")
    first = grown()[0]
    cancelled, last = (job for job in jobs if job != first)
    cluster.kill("head0")
    cluster.start("head0")
    if not until(lambda: all("made way" in (info(cluster, job).get("waiting") or "") for job in (cancelled, last)), 60):
        verdict(False, f"the others do not wait on disk: {cluster.call('jobs')[1]}")
    cluster.call("cancel", cancelled)
    status = cluster.call("wait", cancelled)[0]
    is_whole, said = fetches_whole(cluster, cancelled, 1)
    if status != 130 or not is_whole or grown() != [first]:
        verdict(False, f"the cancelled job had status {status}, {said}, and {len(grown())} jobs have grown")
    cluster.call("cancel", first)
    verdict(until(lambda: last in grown(), 90), f"the last job waits for {info(cluster, last).get('waiting')}")
