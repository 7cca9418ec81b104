#!/usr/bin/env python3
"""The nodes' copies of a program or an input are damaged between two jobs that use them. The second must still be right,
with or without userfaultfd."""
import os
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, WITHOUT_USERFAULTFD, Cluster, build, verdict

(SCRATCH / "sum.c").write_text("""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
static const char table[1 << 22] = {[0 ... (1 << 22) - 1] = 1};
int main(void) {
    const volatile char *own = table, *input = mmap(0, 1 << 22, PROT_READ, MAP_PRIVATE, open("input", O_RDONLY), 0);
    long sum = 0;
    for (long at = 0; at < 1 << 22; at++) sum += own[at] + input[at];
    printf("%ld", sum);
}""")
program, data, wrong = build(SCRATCH / "sum.c"), SCRATCH / "input", []
data.write_bytes(bytes([2]) * (1 << 22))
DAMAGES = {"start": lambda file: os.pwrite(file, b"rot" * 40, 24), "middle": lambda file: os.pwrite(file, b"rot", 3 << 20),
           "length": lambda file: os.ftruncate(file, 1 << 20)}
for wrapper in [], WITHOUT_USERFAULTFD:
    for victim in program, data:
        for place, damage in DAMAGES.items():
            # A node that has found damage doubts all its files, so each kind needs new nodes.
            cluster = Cluster(nodes=2)
            cluster.wrappers = dict.fromkeys(cluster.nodes, wrapper)
            with cluster:
                first = cluster.call("run", "--input", data, program)
                copies = [it for it in cluster.folder.glob("node*/blobs/**/*") if it.is_file() and it.read_bytes()[:4] == victim.read_bytes()[:4]]
                assert copies and first[:2] == (0, str(3 << 22)), first
                for copy in copies:
                    copy.chmod(0o600)
                    with copy.open("r+b") as file:
                        damage(file.fileno())
                second = cluster.call("run", "--input", data, program, limit=40)
                if second[:2] != first[:2]:
                    wrong.append(("without" if wrapper else "with", victim.name, place, second))
verdict(not wrong, wrong or "every second job was right")
