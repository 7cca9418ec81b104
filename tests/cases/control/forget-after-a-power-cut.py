#!/usr/bin/env python3
"""A thread takes checkpoints and prints nothing. Every machine loses power, the controller too, and one holder stays down. `forget` must refuse it if the other
has come back with an old disk, and agree if not. Either way the job must finish."""
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent))
from rig import SCRATCH, Cluster, build, cannot_tell, until, verdict

(SCRATCH / "quiet.c").write_text("#include <unistd.h>\n#include <tidewater.h>\n"
                                 "int main(void) { for (int i = 0; i < 80; i++) tw_checkpoint(), usleep(200000); }")
program = build(SCRATCH / "quiet.c")
for is_old in True, False:
    with Cluster(nodes=3) as cluster:
        job = cluster.detach(program)
        back, last = until(lambda job=job: cluster.listing("threads", job)[0]["holders"], 60) or cannot_tell("the job did not start")
        cluster.signal(signal.SIGSTOP, back)
        subprocess.run(["cp", "-a", cluster.folder / back, cluster.folder / "old"], check=True)
        cluster.signal(signal.SIGCONT, back)
        time.sleep(5)
        cluster.kill(*cluster.commands)
        if is_old:
            cluster.wipe(back)
            shutil.move(cluster.folder / "old", cluster.folder / back)
        cluster.start(*(name for name in cluster.commands if name != last))
        pids = {cluster.running[name].pid for name in cluster.nodes if name != last}
        until(lambda pids=pids: {it["pid"] for it in cluster.listing("nodes") if it["state"] == "up"} == pids, 60) or cannot_tell("the nodes did not join")
        forgot, _, said = cluster.call("forget", last)
        if is_old:
            cluster.start(last)
        status, _, err = cluster.call("wait", job, limit=90)
        if (forgot == 0) == is_old or status != 0:
            verdict(False, f"with the other disk {'old' if is_old else 'whole'}, `forget` had status {forgot}, and the job {status}. {said.strip()} {err.strip()}")
verdict(True, "`forget` refused only the node with the last good copy")
