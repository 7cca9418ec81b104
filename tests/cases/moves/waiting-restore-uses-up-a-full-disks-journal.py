#!/usr/bin/env python3
# Needs root.
"""Both holders of a job's checkpoints lose power, and one has a full disk. It comes back first, and is sealed again and again while the restore
waits for the other. That must not use up its journal's reserve: once both are back, every rank must go on (P2).
With CONTROL=1 both holders come back together."""
import os
import subprocess
import time
from collections import Counter

from own_limits import keep_in_memory
from rig import SCRATCH, Cluster, build, cannot_tell, missed, until, verdict

keep_in_memory(1)
(SCRATCH / "saves.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

int main(void) {
    tw_checkpoint();
    puts("saved"), fflush(stdout);
    for (;;) sleep(3), printf("%d\n", (int)tw_rank()), fflush(stdout);
}
""")
cluster = Cluster(nodes=4)
full, late, *spare = cluster.nodes
disk = cluster.folder / full
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "disk", disk], check=True)
with cluster:
    for name in spare:
        cluster.call("drain", name)
    job = cluster.detach("-n", 128, "--recovery", "thread", build(SCRATCH / "saves.c"))
    until(lambda: cluster.call("logs", job)[1].count("saved") == 128, 60) or cannot_tell("the job took no checkpoints")
    cluster.kill(full, late)
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/filler", "bs=4k"], capture_output=True, check=False)
    for name in spare:
        cluster.call("undrain", name)
    cluster.start(full)
    if not os.environ.get("CONTROL"):
        until(lambda: any("threads wait for" in str(it["waiting"]) for it in cluster.listing("jobs")), 60) or missed("no restore was tried")
        until(lambda: "cannot renew the journal" in cluster.log(full), 25)  # That is about how long repeats would take to fill it.
        time.sleep(5)

    def lines():
        return Counter(cluster.call("logs", job)[1].split())

    before = lines()
    cluster.start(late)
    until(lambda: len(lines() - before) >= 128, 120)
    going = len(lines() - before)
    verdict(going >= 128, f"with all nodes up {going} of 128 ranks have gone on, and the job's reason for waiting is {cluster.listing('jobs')[0]['waiting']}")
