#!/usr/bin/env python3
"""A fixed or executable MAP_SHARED view must show a change to its file, or else the change must fail and say why.
Once the view is gone, the file can be changed again."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "view.c").write_text("""
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int file = fileno(fopen("/tmp/code", "w+")), way = *argv[1], changed = 0;
    if (write(file, "o", 1) != 1) return 1;
    char *writable = way == 'b' ? mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0) : MAP_FAILED;
    volatile char *view = mmap(0, 1, PROT_READ | PROT_EXEC, MAP_SHARED, file, 0);
    if (way == 'a') writable = mmap(0, 1, PROT_WRITE, MAP_SHARED, file, 0);
    if (writable != MAP_FAILED) changed = *writable = 'n';
    if (way == 'w') changed = pwrite(file, "n", 1, 0) == 1;
    if (way == 't') changed = !ftruncate(file, 0) && !ftruncate(file, 1);
    printf(view == MAP_FAILED || !changed ? "refused" : *view == 'o' ? "stale" : "shown");
    if (view != MAP_FAILED) munmap((void *)view, 1);
    return pwrite(file, "n", 1, 0) != 1;
}""")
program = build(SCRATCH / "view.c")
with Cluster(nodes=2) as cluster:
    runs = {way: cluster.call("run", program, "--", way) for way in ("before", "after", "write", "truncate")}
verdict(all(status == 0 and (out == "shown" or out == "refused" and "shared mapping" in err) for status, out, err in runs.values()), f"{runs}")
