#!/usr/bin/env python3
"""A holder's main thread stops, as it does in a call to a hung disk, while its other threads keep its connections alive. Its disk hangs under a save.
A thread on another node, which keeps its second copy there, must still finish."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "stopping.c").write_text("""#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/epoll.h>
#include <unistd.h>
int epoll_wait(int poller, struct epoll_event *events, int most, int timeout_ms) {
    while (gettid() == getpid() && getenv("STOP") && !access(getenv("STOP"), F_OK)) usleep(100000);
    return epoll_pwait(poller, events, most, timeout_ms, NULL);
}""")
saver, shim = build(Path(__file__).with_name("saver.c")), SCRATCH / "sick_disk.so"
subprocess.run(["gcc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("sick_disk.c"), SCRATCH / "stopping.c", "-o", shim], check=True)
cluster = Cluster(nodes=3)
for node in cluster.nodes:
    cluster.env[node] = {"LD_PRELOAD": str(shim), "SICK_DISK": str(cluster.folder / f"{node}.sickness"), "STOP": str(cluster.folder / f"{node}.stop")}
with cluster:
    job = cluster.detach(saver, "--", 40)
    until(lambda: "saved 3" in cluster.call("logs", job)[1], 60) or cannot_tell("the job did not start")
    thread = cluster.listing("threads", job)[0]
    holder = next(it for it in thread["holders"] if it != thread["node"])
    (cluster.folder / f"{holder}.sickness").write_text("h")
    time.sleep(2)
    (cluster.folder / f"{holder}.stop").touch()
    until(lambda: any(it["state"] == "down" for it in cluster.listing("nodes")), 30) or cannot_tell("the holder did not stop")
    status = cluster.call("wait", job, limit=75)[0]
    verdict(status == 0, f"{holder} has stopped, and the job on {thread['node']} has status {status} (None is a hang)")
