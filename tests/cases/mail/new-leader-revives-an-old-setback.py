#!/usr/bin/env python3
"""A job that takes no regular checkpoints loses a moment's work early on. Long afterwards the controller is restarted. An allocation that must be
refused after five seconds then waits for three times the job's age. With an argument, the controller is left alone."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

source, text = SCRATCH / "later.c", Path(__file__).with_name("sound-job-is-taken-for-set-back.c").read_text()
source.write_text("#include <time.h>\n" + text.replace("sleep(3);", 'tw_checkpoint(), dprintf(1, "saved\\n"); for (time_t end = time(NULL) + 27; time(NULL) < end;) sleep(1);'))
program = build(source)
with Cluster(nodes=3) as cluster:
    cluster.call("tenant", "set", "default", "--max-memory", "120MiB")
    job = cluster.detach("--checkpoint-every", "never", program)
    until(lambda: "saved" in cluster.call("logs", job)[1], 30) or cannot_tell("the job did not start")
    owner = cluster.listing("threads", job)[0]["node"]
    cluster.kill(owner)
    cluster.start(owner)
    time.sleep(22)
    if not sys.argv[1:]:
        cluster.kill("head0")
        cluster.start("head0")
    until(lambda: "sent" in cluster.call("logs", job)[1], 60) or cannot_tell("the mail was not sent")
    began = time.time()
    status = cluster.call("wait", job, limit=30)[0]
    verdict(status == 0, f"after {time.time() - began:.0f} s the job has status {status} (None is a hang)")
