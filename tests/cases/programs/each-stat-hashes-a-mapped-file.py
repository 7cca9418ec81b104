#!/usr/bin/env python3
"""`fstat` of a file that is mapped for writing must not read the whole file. Mapping it again does too, which is only shown.

CONTROL=1 maps it read-only."""
import os

from rig import SCRATCH, Cluster, build, cannot_tell, verdict

(SCRATCH / "table.c").write_text(r"""
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int argc, char **argv) {
    long len = 128 << 20;
    int file = open("/tmp/table", O_RDWR | O_CREAT, 0644), access = argc > 1 ? PROT_READ : PROT_READ | PROT_WRITE;
    if (ftruncate(file, len)) return 1;
    char *table = mmap(0, len, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    memset(table, 1, len);
    munmap(table, len);
    table = mmap(0, len, access, MAP_SHARED, file, 0);
    struct stat about;
    double start = now();
    for (int i = 0; i < 200; i++) fstat(file, &about);
    printf("%.3f ", now() - start);
    start = now();
    for (int i = 0; i < 200; i++) munmap(table, len), table = mmap(0, len, access, MAP_SHARED, file, 0);
    printf("%.3f\n", now() - start);
    return table[7] != 1;
}
""")
program = build(SCRATCH / "table.c")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", program, *(["read"] if os.environ.get("CONTROL") else []), limit=50)
if status is None:
    verdict(False, "600 calls took over 50 s")
if status != 0:
    cannot_tell(f"status {status}: {err.strip()}")
stats, maps = map(float, out.split())
verdict(stats < 1, f"on a file of 128 MiB, 200 fstats took {stats} s, and 200 new mappings {maps} s")
