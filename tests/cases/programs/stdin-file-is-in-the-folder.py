#!/usr/bin/env python3
"""A program copies its standard input to the end of `log.txt`, and says what its folder held. It is given an earlier run's `old/log.txt`,
first by redirection and then by `--stdin`. Both should be the same. Before the fix `--stdin` puts a read-only `log.txt` in its folder."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source = SCRATCH / "appending.c"
source.write_text("""
#include <glob.h>
#include <stdio.h>
int main(void) {
    glob_t found = {0};
    glob("*", 0, NULL, &found);
    printf("%zu files\\n", found.gl_pathc);
    FILE *log = fopen("log.txt", "a");
    if (!log) return 1;
    for (int byte; (byte = getchar()) != EOF;) fputc(byte, log);
    return fclose(log);
}""")
old = SCRATCH / "old/log.txt"
old.parent.mkdir()
old.write_text("earlier\n")
one, other = SCRATCH / "one", SCRATCH / "other"
one.mkdir()
other.mkdir()
with Cluster(nodes=2, cpus=1) as cluster, open(old) as redirected:
    program = build(source)
    if cluster.call("run", program, stdin=redirected, cwd=one)[:2] != (0, "0 files\n"):
        cannot_tell("it fails with a redirection too")
    status, out, err = cluster.call("run", "--stdin", old, program, cwd=other)
verdict((status, out) == (0, "0 files\n"), f"status {status}, and it saw {out.strip()}. {' '.join(err.split())}")
