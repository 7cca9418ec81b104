#!/usr/bin/env python3
"""A rank with --cpus is too large for its output to be committed soon. Only a terminal that asks may see that early, and
--time, a failure and a crash during its exit must each give back one whole history."""
import os
import pty
import subprocess
import time

from race_rig import RACE, count_links, kill_workers
from rig import BIN, SCRATCH, Cluster, until, verdict

# Its charge puts the first commit over five minutes away, and it never touches that memory.
(SCRATCH / "vast.c").write_text("""#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char **words) {
    void *volatile vast = malloc(9L << 30);
    puts(vast ? "early" : "no memory");
    fflush(stdout);
    if (count > 1) abort();
    return pause();
}""")
subprocess.run([BIN, "mpicc", "-o", SCRATCH / "vast", SCRATCH / "vast.c"], check=True)

with Cluster(nodes=2, cpus=2, memory="16GiB") as cluster:
    wide = "--cpus", 2, "--checkpoint-every", "never"
    job = cluster.detach(*wide, "vast")

    def on_a_terminal(*flags):
        ours, theirs = pty.openpty()
        subprocess.run([BIN, "logs", *flags, job], stdout=theirs, stderr=theirs, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, check=True)
        os.write(theirs, b"$")
        shown = b""
        while not shown.endswith(b"$"):
            shown += os.read(ours, 4096)
        os.close(ours)
        os.close(theirs)
        return b"early" in shown

    if not until(lambda: on_a_terminal("--tentative"), 60):
        verdict(False, "--tentative shows nothing on a terminal")
    if on_a_terminal() or cluster.call("logs", "--tentative", job)[1]:
        verdict(False, "a pipe, or a terminal that did not ask, was shown tentative output")
    cluster.call("cancel", job)
    ends = [cluster.call("logs", job)[:2], cluster.call("run", *wide, "vast", "--", "abort")[:2]]
    if ends != [(0, "early\n"), (134, "early\n")]:
        verdict(False, f"a cancel and an abort gave {ends}")
    status, out, err = cluster.call("run", *wide, "--time", "3s", RACE, "--", 10**9, 2000)
    if status != 124 or not count_links(out, "the output until --time"):
        verdict(False, f"--time gave status {status} and {err!r}")

    # The workers die at moments that are spread over a run, most of which is spent in storing and delivering its files.
    for nth in range(6):
        job = cluster.detach(*wide, RACE, "--", 3000, 0, 48)
        time.sleep(0.15 * nth)
        for node in cluster.nodes:
            kill_workers(cluster, node)
        status = cluster.call("wait", job, limit=120)[0]
        cluster.call("fetch", job, "--output-dir", f"out{nth}")
        out, folder = cluster.call("logs", job)[1], SCRATCH / f"out{nth}"
        if (status, count_links(out, "the log")) != (0, 3000) or (folder / "chain.txt").read_text() != out:
            verdict(False, f"job {nth} ended with {status}, and its file is not what it printed")
        if (folder / "large.bin").read_bytes() != int(out.split()[-1], 16).to_bytes(8, "little") * (48 << 17):
            verdict(False, f"the large file of job {nth} is of another history")
        (folder / "large.bin").unlink()
verdict(True, "every ending gave one whole history")
