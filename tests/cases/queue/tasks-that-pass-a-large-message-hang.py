"""Tasks that each fit the quota alone must all end, also while a node restarts.

In each task rank 0 sends 40 MiB and exits. Rank 1 allocates 40 MiB, and then a buffer, and receives. That takes at most 145 of 200 MiB.
Which of them hold what when they run out is a race, so the array is run several times."""
import time

from needy_jobs import submit
from queue_common import info, must
from rig import Cluster, until, verdict

with Cluster(nodes=3, cpus=3) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "200MiB")
    for nth in range(4):
        job = submit(cluster, "-n 2 --array 1-6", "piece-kib 40960 if-rank 0 send 1 sleep-ms 500 if-rank 1 map-mib 40 if-rank 1 receive 1 sleep-ms 300")
        if nth:
            time.sleep(2.5)
            cluster.kill("node0")
            cluster.start("node0")
        while (last := info(cluster, job))["ended_at"] is None:
            if not until(lambda job=job, last=last: info(cluster, job)["tasks"] != last["tasks"], 100):
                verdict(False, f"in round {nth} the tasks stand still: {[(it['memory_bytes'] >> 20, (it['waiting'] or '')[:70]) for it in cluster.listing('jobs', job)]}")
        last["exit_status"] == 0 or verdict(False, f"in round {nth}: {last['reason']}")
verdict(True, "all tasks succeeded")
