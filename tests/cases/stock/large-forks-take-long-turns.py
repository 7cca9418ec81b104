#!/usr/bin/env python3
"""A parent of 128 MiB and its child each make many calls. If they changed places after every few hundred, that would take many minutes."""
from stock_rig import SCRATCH, Cluster, native, verdict

(SCRATCH / "busy.c").write_text("""
#include <string.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
char table[128 << 20];
int main(void) {
    memset(table, 1, sizeof table);
    int status = 0, child = fork();
    for (int step = 0; step < 300000; step++) getppid(), time(NULL);
    if (child) wait(&status);
    return status;
}""")
native("gcc", "-fPIE", "-pie", "busy.c", "-o", "busy")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "./busy", limit=90)
verdict(status == 0, f"status {status} (None is a hang). {err.strip()}")
