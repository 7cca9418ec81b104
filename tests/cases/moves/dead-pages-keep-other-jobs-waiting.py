#!/usr/bin/env python3
# Needs root.
"""A job that recovers as a whole rewrites a scattered tenth of its heaps between checkpoints, and then rests. Its checkpoints need
under a third of each disk, and their dead pages fill most of the rest. A second job then reads an input of an eighth of a disk, and must succeed.
With CONTROL=1 the first job recovers thread by thread."""
import os

from rig import SCRATCH, build, cannot_tell, until, verdict
from tight_disks import TightCluster

MEMORY_MIB, HEAP_MIB, ROUNDS, INPUT_MIB = 320, 130, 24, 120

(SCRATCH / "scatters.c").write_text(r"""
#include <unistd.h>
#include <tidewater.h>

char *heap;

int main(int argc, char **argv) {
    size_t pages = (size_t)atoi(argv[1]) << 8;
    heap = memset(malloc(pages << 12), 1, pages << 12);
    for (int round = 1; round <= atoi(argv[2]); round++) {
        for (size_t page = 0; page < pages; page++)
            if (random() % 10 == 0) heap[page << 12]++;
        tw_checkpoint();
    }
    puts("resting"), fflush(stdout);
    sleep(3600);
}
""")
program = build(SCRATCH / "scatters.c")
(SCRATCH / "input").write_bytes(os.urandom(INPUT_MIB << 20))
with TightCluster(3 * MEMORY_MIB, nodes=2, cpus=1, memory=f"{MEMORY_MIB}MiB") as cluster:
    recovery = "thread" if os.environ.get("CONTROL") else "job"
    job = cluster.detach("-n", 2, "--recovery", recovery, program, "--", HEAP_MIB, ROUNDS)
    until(lambda: cluster.call("logs", job)[1].count("resting") == 2, 240) or cannot_tell("the first job did not take its checkpoints")
    free = cluster.free_mib()
    reader = cluster.detach("--input", "input", "cksum", "--", "input")

    def listed():
        return next((it for it in cluster.listing("jobs") if it["id"] == reader), {})

    # That is long enough for a periodic checkpoint too.
    until(lambda: listed().get("ended_at"), 75)
    now = listed()
    now["state"] == "succeeded" or "No space left" in str(now) or cannot_tell(f"the second job is {now}")
    verdict(now["state"] == "succeeded", f"with {2 * HEAP_MIB} MiB of live pages, disks of {3 * MEMORY_MIB} MiB had {free} MiB free, "
                                         f"and now {cluster.free_mib()}. The second job is {now['state']}")
