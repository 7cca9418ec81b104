#!/usr/bin/env python3
"""Four OS threads of a rank with --cpus append long records to one file, and then to standard output, each with one `write`. As on Linux, every record must be whole."""
from rig import SCRATCH, Cluster, build, verdict

RECORD, EACH = 200_000, 80
(SCRATCH / "append.c").write_text(f"""#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int file, scale = 1;
static void *work(void *letter) {{
    char *record = memset(malloc({RECORD} * scale), (long)letter, {RECORD} * scale);
    for (int nth = 0; nth < {EACH} / scale; nth++) if (write(file, record, {RECORD} * scale) != {RECORD} * scale) exit(3);
    return 0;
}}
int main(int argc, char **argv) {{
    pthread_t threads[4];
    if (argc > 1) file = 1, scale = 10;
    else file = open("records", O_WRONLY | O_CREAT | O_APPEND, 0644);
    for (long nth = 0; nth < 4; nth++) pthread_create(threads + nth, 0, work, (void *)('a' + nth));
    for (int nth = 0; nth < 4; nth++) pthread_join(threads[nth], 0);
}}""")
program = build(SCRATCH / "append.c", "-pthread")
with Cluster(nodes=2, cpus=3) as cluster:
    for _ in range(3):
        status, _, err = cluster.call("run", "--cpus", 3, program, limit=120)
        data = (SCRATCH / "records").read_bytes()
        (SCRATCH / "records").unlink()
        torn = sum(data.count(data[at:at + 1], at, at + RECORD) != RECORD for at in range(0, len(data), RECORD))
        if (status, len(data), torn) != (0, 4 * EACH * RECORD, 0):
            verdict(False, f"status {status} and {err!r}; the file has {len(data)} bytes, and {torn} records are torn")
    status, out, err = cluster.call("run", "--cpus", 3, program, "--", "print", limit=120)
    torn = sum(out.count(out[at], at, at + 10 * RECORD) != 10 * RECORD for at in range(0, len(out), 10 * RECORD))
    if (status, len(out), torn) != (0, 4 * EACH * RECORD, 0):
        verdict(False, f"status {status} and {err!r}; it printed {len(out)} bytes, and {torn} records are torn")
verdict(True, "every record was whole")
