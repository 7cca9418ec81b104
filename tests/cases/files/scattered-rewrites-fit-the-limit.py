#!/usr/bin/env python3
"""A result of 120 MiB is rewritten in place at random, under a limit of 190 MiB. No write may be refused, though the file would not fit twice.
Nor may each of the million wait for the leader or the disks, which would take over half an hour."""
from rig import SCRATCH, Cluster, build, verdict

(SCRATCH / "rewrite.c").write_text(r"""
#include <fcntl.h>
#include <string.h>
#include <unistd.h>
static char bytes[1 << 20];
int main(void) {
    int file = open("result", O_RDWR | O_CREAT, 0644);
    for (long mib = 0; mib < 120; mib++) if (write(file, memset(bytes, 1, sizeof bytes), sizeof bytes) != sizeof bytes) return 1;
    for (long step = 0; step < 1000000; step++) if (pwrite(file, "\2", 1, step * 49 % 120 << 20) != 1) return 2;
}
""")
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--max-storage", "190MiB")
    status, _, err = cluster.call("run", build(SCRATCH / "rewrite.c"), limit=240)
verdict(status == 0 and (SCRATCH / "result").read_bytes() == b"\2".ljust(1 << 20, b"\1") * 120, f"status {status}: {err[-200:]!r}")
