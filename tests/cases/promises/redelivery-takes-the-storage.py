#!/usr/bin/env python3
"""A tenant may store 200 MiB. Its job has a file of 150 MiB and is cancelled, and its node and the controller die while the file is being delivered. The file must arrive, as it does with no crash."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

(SCRATCH / "writer.c").write_text("""
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(void) {
    static char block[1 << 20];
    FILE *file = fopen("result", "w");
    for (int i = 0; i < 150; i++) fwrite(block, sizeof block, 1, file);
    fclose(file);
    // A shared mapping keeps all of a large file in memory.
    if (mmap(0, 150 << 20, PROT_READ, MAP_SHARED, open("result", O_RDONLY), 0) == MAP_FAILED) return 1;
    puts("written"), fflush(stdout);
    pause();
}
""")
program = build(SCRATCH / "writer.c")
with Cluster(nodes=3, cpus=1) as cluster:
    def stored_mib():
        return sum(path.stat().st_size for path in (cluster.folder / "head0/output").glob("?" * 16)) >> 20

    cluster.call("tenant", "add", "small", "--max-storage", "200MiB")
    job = cluster.detach("--tenant", "small", program)
    if not until(lambda: cluster.call("logs", job)[1], 60):
        cannot_tell("the job did not write its file")
    node, deadline = cluster.listing("threads", job)[0]["node"], time.time() + 40
    cancel = subprocess.Popen([BIN, "cancel", job], env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stderr=subprocess.DEVNULL)
    atexit.register(cancel.kill)
    while stored_mib() < 70 and time.time() < deadline:
        time.sleep(0.002)
    # The next leader has to work out from the output itself what the dead node had delivered.
    cluster.kill(node, "head0")
    cluster.start("head0")
    if cluster.call("wait", job)[0] is None:
        cannot_tell("the job did not end")
    status, _, err = cluster.call("fetch", job)
size = (SCRATCH / "result").stat().st_size if (SCRATCH / "result").exists() else 0
verdict((status, size) == (0, 150 << 20), f"fetch gave {status} and {size >> 20} MiB: {err.strip()}")
