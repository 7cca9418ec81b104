"""Two tasks' mail fills the quota, beside an idle job. Neither can ever fit. Each must come to rest on disk, and not give way again and again."""
from needy_jobs import submit
from queue_common import must
from rig import Cluster, until, verdict

with Cluster(nodes=2, cpus=16) as cluster:
    must(cluster, "tenant", "set", "default", "--max-memory", "24MiB")
    submit(cluster, "--name lasting", "map-mib 2 sleep-ms 100000000")
    submit(cluster, "--array 1-2 -n 2", "sleep-ms 500 piece-kib 64 send 100000 receive 100000")
    times = lambda: cluster.log("head0").count("gives way")
    until(lambda: times() > 12, 160)
    verdict(0 < times() <= 12, f"the tasks gave way {times()} times")
