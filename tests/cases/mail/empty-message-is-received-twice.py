#!/usr/bin/env python3
"""A C++ rank sends a count and then a vector of that length, several times, and one vector is empty. Its receiver adds them up, and
checks every status. An empty vector's `data()` is null, so `tw_recv_from` says TW_OK but leaves the message, and the sum is wrong."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "batches.cpp"
source.write_text("""
#include <cstdio>
#include <tidewater.h>
#include <vector>
int main(int, char **words) {
    long sum = 0;
    for (size_t planned : {size_t(2), size_t(atoi(words[1])), size_t(3)}) {
        size_t count = tw_rank() == 1 ? planned : 0;
        if (tw_rank() == 1 ? tw_send(0, &count, sizeof count) : tw_recv_from(1, &count, sizeof count, NULL)) return 1;
        std::vector<long> batch(count, tw_rank());
        size_t len = count * sizeof(long);
        if (tw_rank() == 1 ? tw_send(0, batch.data(), len) : tw_recv_from(1, batch.data(), len, NULL)) return 1;
        for (long value : batch) sum += value;
    }
    if (tw_rank() == 0) printf("%ld\\n", sum);
}""")
with Cluster(nodes=2, cpus=1) as cluster:
    program = build(source, compiler="mpicxx")
    if cluster.call("run", "-n", 2, program, "--", 1)[:2] != (0, "6\n"):
        cannot_tell("it fails with no empty vector too")
    status, out, _ = cluster.call("run", "-n", 2, program, "--", 0)
verdict((status, out) == (0, "5\n"), f"status {status}, and the sum is {out.strip()} where 5 is right")
