#!/usr/bin/env python3
# Needs root.
"""A job that recovers as a whole takes two checkpoints and rests. Another job takes a checkpoint and ends,
which leaves free slots in the nodes' heaps. A third then reads an input that fits only if those go back to the file system, and must succeed.
With CONTROL=1 the second job is not run."""
import os

from rig import SCRATCH, build, cannot_tell, until, verdict
from tight_disks import TightCluster

MEMORY_MIB, DISK_MIB, HEAP_MIB, MOST_REFUSALS = 200, 300, 30, 24

(SCRATCH / "rewrites.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

char *heap;

int main(int argc, char **argv) {
    size_t bytes = (size_t)atoi(argv[1]) << 20;
    heap = malloc(bytes);
    for (int round = 1; round <= atoi(argv[2]); round++) memset(heap, round, bytes), tw_checkpoint();
    puts("resting"), fflush(stdout);
    sleep(atoi(argv[3]));
}
""")
program = build(SCRATCH / "rewrites.c")
with TightCluster(DISK_MIB, nodes=2, cpus=1, memory=f"{MEMORY_MIB}MiB") as cluster:
    job = cluster.detach("-n", 2, "--recovery", "job", "--checkpoint-every", "never", program, "--", HEAP_MIB, 2, 3600)
    until(lambda: cluster.call("logs", job)[1].count("resting") == 2, 120) or cannot_tell("the first job did not take its checkpoints")
    before = cluster.free_mib()
    # The second job's two ranks together free less than half of what is in use, which a heap would keep for later saves.
    other_mib = int(DISK_MIB - max(before)) // 5
    input_mib = int(min(before)) - other_mib
    with open(SCRATCH / "input", "wb") as file:
        file.writelines(os.urandom(1 << 20) for _ in range(input_mib))
    if not os.environ.get("CONTROL"):
        cluster.call("run", "-n", 2, "--recovery", "thread", program, "--", other_mib, 1, 0, limit=120)[0] == 0 or cannot_tell("the second job failed")
    reader = cluster.detach("--input", "input", "cksum", "--", "input")

    def listed():
        return next((it for it in cluster.listing("jobs") if it["id"] == reader), {})

    def refusals():
        return sum(cluster.log(node).count("gives back the threads") for node in cluster.nodes)

    until(lambda: listed().get("ended_at") or refusals() >= MOST_REFUSALS, 240)
    now = listed()
    now["state"] == "succeeded" or refusals() >= MOST_REFUSALS or cannot_tell(f"the third job is {now}")
    verdict(now["state"] == "succeeded", f"beside the first job the disks had {before} MiB free, and now have {cluster.free_mib()}. "
                                         f"The job with {input_mib} MiB of input is {now['state']} after {refusals()} refusals")
