#!/usr/bin/env python3
"""A tenant with a quota of 64 MiB starts small, sleeping jobs of a program whose file has 200 MiB, on nodes of 512 MiB that are denied userfaultfd.
Another tenant should still get 250 MiB, and each node should keep to its `--memory`. Every worker once held the whole file, outside any quota."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

NODE_MIB, JOBS = 512, 10
source = SCRATCH / "heap.c"
source.write_text("""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
char *volatile heap;
int main(int argc, char **argv) {
    long bytes = atol(argv[1]) << 20;
    if (!(heap = malloc(bytes))) return 3;
    memset(heap, 1, bytes);
    dprintf(1, "ready\\n");
    sleep(atoi(argv[2]));
}""")
small, large = build(source), SCRATCH / "large"
large.write_bytes(small.read_bytes().ljust(200 << 20, b"\1"))  # As debugging information would be, this is never read.
large.chmod(0o755)
cluster = Cluster(nodes=2, cpus=2, memory=f"{NODE_MIB}MiB")
cluster.wrappers = dict.fromkeys(cluster.nodes, [] if sys.argv[1:] == ["with-userfaultfd"] else WITHOUT_USERFAULTFD)
with cluster:
    def held_mib(node):
        held = 0
        for path in glob.glob(f"/proc/{cluster.running[node].pid}/fd/*"):
            try:
                held += os.stat(path).st_blocks >> 11 if "tidewater-files" in os.readlink(path) else 0
            except FileNotFoundError:
                pass
        return held

    cluster.call("tenant", "add", "small", "--max-memory", "64MiB")
    jobs = [cluster.detach("--tenant", "small", large, "--", 1, 600) for _ in range(JOBS)]
    until(lambda: all(cluster.call("logs", job)[1] for job in jobs), 15)
    most_mib = max(map(held_mib, cluster.nodes))
    status, _, err = cluster.call("run", small, "--", 250, 0, limit=25)
    verdict(status == 0 and most_mib < NODE_MIB,
            f"copies of the program took {most_mib} MiB on a node of {NODE_MIB}, and the other tenant's job ended with {status} (None is a hang). {err.strip()}")
