#!/usr/bin/env python3
"""A burst of jobs makes the leader start kernel threads to wait for its disk, and each keeps some memory. They must end after the burst,
although one job goes on printing, which gives each of them a turn every few seconds.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

source = SCRATCH / "ticks.c"
source.write_text("""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    for (int left = atoi(argv[1]); left > 0; left--) { puts("tick"); fflush(stdout); usleep(atoi(argv[2])); }
}
""")
program = build(source)


def threads():
    return len(os.listdir(f"/proc/{cluster.running['head0'].pid}/task"))


with Cluster(nodes=3) as cluster:
    cluster.detach(program, "--", "100000", "200000")
    time.sleep(2)
    before = threads()
    with ThreadPoolExecutor(16) as pool:
        jobs = list(pool.map(lambda _: cluster.detach(program, "--", "100000", "20000"), range(64)))
        time.sleep(3)
        most = threads()
        list(pool.map(lambda job: cluster.call("cancel", job), jobs))
    verdict(until(lambda: threads() <= before + 4, 25), f"the leader had {before} kernel threads, {most} in the burst, and {threads()} after it")
