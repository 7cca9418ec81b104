#!/usr/bin/env python3
"""The nodes' copies of an input are cut short while a job reads it over and over. Its worker must blame the disk, and the job go on."""
import os

from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

BYTES = 1 << 22
(SCRATCH / "sum.c").write_text("""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
static char input[1 << 22];
int main(void) {
    for (int file = open("input", O_RDONLY);; usleep(200000)) {
        long sum = 0;
        for (long at = pread(file, input, sizeof input, 0); at > 0;) sum += input[--at];
        printf("%ld\\n", sum), fflush(stdout);
    }
}""")
(SCRATCH / "input").write_bytes(bytes([2]) * BYTES)
with Cluster(nodes=2) as cluster:
    job = cluster.detach("--input", SCRATCH / "input", build(SCRATCH / "sum.c"))

    def sums():
        return cluster.call("logs", job)[1].split()

    until(sums, 60) or cannot_tell("the job did not start")
    copies = [it for it in cluster.folder.glob("node*/blobs/[!p]*") if it.stat().st_size == BYTES] or cannot_tell("no node has the input")
    for copy in copies:
        copy.chmod(0o600)
        os.truncate(copy, 1 << 20)
    wanted = len(sums()) + 20
    went_on = until(lambda: len(sums()) >= wanted, 120)
    verdict(went_on and set(sums()) == {str(2 * BYTES)}, f"{len(sums())} of {wanted} sums came: {set(sums())}")
