"""A job whose last state can be looked for on the nodes' disks."""
from rig import SCRATCH, build

# A secret comes in no log. So it is on a disk only if a checkpoint was taken after it had been worked out.
(SCRATCH / "secret.c").write_text(r"""
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
char secret[64];
int main(int argc, char **argv) {
    puts("ready"), fflush(stdout);
    sleep(3);
    sprintf(secret, "secret-of-%s-%s", argv[1], getenv("TIDEWATER_RANK"));
    sleep(600);
    return !secret[0];
}""")
program = build(SCRATCH / "secret.c")
RANKS = 6


def count_copies(cluster, ways):
    disks = [b"".join(it.read_bytes() for it in (cluster.folder / node / "chains").rglob("*") if it.is_file()) for node in cluster.nodes]
    return [sum(f"secret-of-{way}-{rank}".encode() in disk for disk in disks) for way in ways for rank in range(RANKS)]
