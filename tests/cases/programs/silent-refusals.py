#!/usr/bin/env python3
"""PROGRAMS.md says that a call which is not supported is named on standard error. These fail, or give another answer than Linux, and nothing is said."""
# Expected to fail.
from rig import *

(SCRATCH / "quiet.c").write_text(r'''
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <string.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>
#define IS(name) if (!strcmp(words[1], name))
int main(int count, char **words) {
    int file = open("f", O_CREAT | O_RDWR, 0644);
    struct stat a, b; pthread_attr_t attributes;
    if (write(file, "x", 1) != 1 || unlink("f")) return 2;
    IS("O_TMPFILE") return open(".", O_TMPFILE | O_RDWR, 0600) < 0;
    IS("SEEK_DATA") return lseek(file, 0, SEEK_DATA) != 0;
    IS("pthread_getattr_np") return pthread_getattr_np(pthread_self(), &attributes) != 0;
    IS("links-of-a-removed-file") return fstat(file, &a) || a.st_nlink != 0;
    IS("inode-of-a-renamed-folder") return mkdir("d", 0755) || stat("d", &a) || rename("d", "e") || stat("e", &b) || a.st_ino != b.st_ino;
}
'''.replace("int main(", "static int probe(") + 'int main(int count, char **words) { printf("%d", probe(count, words)); }')
program, wrong = build(SCRATCH / "quiet.c", "-w"), []
with Cluster(nodes=2) as cluster:
    for probe in ("O_TMPFILE", "SEEK_DATA", "pthread_getattr_np", "links-of-a-removed-file", "inode-of-a-renamed-folder"):
        want = subprocess.check_output([program, probe], cwd=SCRATCH, text=True)
        status, out, err = cluster.call("run", program, "--", probe)
        if (status, out) != (0, want) and "tidewater: thread 0" not in err:
            wrong.append(probe)
verdict(not wrong, f"these differ without a word: {wrong}")
