#!/usr/bin/env python3
"""Rank 0 writes a file and says so. Its node crashes, and rank 1 fails. The user, who has seen rank 1's error, presses Ctrl-C once.
The file must be delivered, as it is if the user only waits (CONTROL=1), or if no rank has failed (CONTROL=sound)."""
import os
import signal
import subprocess
import time

from rig import BIN, SCRATCH, Cluster, build, cannot_tell, until, verdict

control = os.environ.get("CONTROL")
(SCRATCH / "pair.c").write_text("""#include <stdio.h>
#include <tidewater.h>
#include <unistd.h>
int main(int count, char **words) {
    sleep(3);
    if (tw_me() == 0) { FILE *file = fopen("result", "w"); fputs("42", file), fclose(file), puts("written"), fflush(stdout), pause(); }
    sleep(3), puts("error"), fflush(stdout);
    return count > 1 ? pause() : 3;
}""")
cluster = Cluster(nodes=3, heads=3, cpus=1)
for i in range(3):
    cluster.commands[f"head{i}"] += ["--lease", "10s"]
with cluster, open(SCRATCH / "out", "w") as out:
    run = subprocess.Popen([BIN, "run", "-n", "2", build(SCRATCH / "pair.c"), *["sound"] * (control == "sound")], cwd=SCRATCH, text=True,
                           env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdin=subprocess.DEVNULL, stdout=out, stderr=subprocess.PIPE)
    def wait_for(word):
        until(lambda: word in (SCRATCH / "out").read_text(), 90) or cannot_tell(f"no line says {word}")
    job = until(lambda: cluster.listing("jobs"), 90)[0]["id"]
    for rank in 0, 1:
        cluster.call("move", job, "--rank", rank, "--to", f"node{rank}")
    wait_for("written")
    cluster.kill("node0")
    wait_for("error")
    time.sleep(1)
    if control != "1":
        run.send_signal(signal.SIGINT)
    said = run.communicate(timeout=90)[1].splitlines()
    verdict((SCRATCH / "result").exists(), f"run gave {run.returncode}, and said {said[-3:]}")
