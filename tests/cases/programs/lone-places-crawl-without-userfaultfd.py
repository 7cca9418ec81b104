#!/usr/bin/env python3
"""A program goes round the middles of 600 small mapped inputs, on an idle node that is denied userfaultfd. It should take about a second, as it does
with the argument `with-userfaultfd`. No gap can be filled between such places, so each takes mappings of its own."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "middles.c"
source.write_text("""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
const volatile char *inputs[600];
int main(void) {
    for (int nth = 0; nth < 600; nth++) {
        char name[16];
        sprintf(name, "input%d", nth);
        int file = open(name, O_RDONLY);
        inputs[nth] = mmap(NULL, 3 << 16, PROT_READ, MAP_PRIVATE, file, 0);
        close(file);
    }
    long sum = 0;
    for (long read = 0; read < 30000000; read++) sum += inputs[read % 600][1 << 16];
    printf("%ld\\n", sum);
}""")
program, files = build(source), [SCRATCH / f"input{nth}" for nth in range(600)]
for file in files:
    file.write_bytes(bytes([1]) * (3 << 16))
cluster = Cluster(nodes=2)
cluster.wrappers = dict.fromkeys(cluster.nodes, [] if sys.argv[1:] == ["with-userfaultfd"] else WITHOUT_USERFAULTFD)
with cluster:
    job = cluster.detach(*(f"--input={file}" for file in files), program, limit=120)
    status, _, err = cluster.call("wait", job, limit=10)
    verdict((status, cluster.call("logs", job)[1]) == (0, "30000000\n"), f"status {status} (None is a hang). {err.strip()}")
