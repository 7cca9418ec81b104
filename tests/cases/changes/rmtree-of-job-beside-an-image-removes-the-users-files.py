#!/usr/bin/env python3
"""A program that empties `/job` and then tries to remove `/job` itself leaves its user's files alone.

Promise: "A thread that tries ... to remove it once it is emptied, as `rm -rf /job` does, removes no file of yours" (PROGRAMS.md).
Trigger: the job's `--image` lies in the working folder, so it cannot be removed. Unlike `rm`, `shutil.rmtree(ignore_errors=True)` and
`find -delete` go on, and do call `rmdir("/job")`. With CONTROL=1 the image lies beside the working folder.
Cause: `check_removal_of_job_link` in crates/worker/src/thread/linux/job_link.rs gave ENOTEMPTY, and noted no attempt, if any name of
the user's was left, even one that the thread had just been refused.
"""

import os

from rig import SCRATCH, Cluster, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
PYTHON = (
    "import shutil; shutil.rmtree('/job', ignore_errors=True); open('/job/out', 'w')"
)
PROGRAMS = [
    ["/usr/bin/python3", "--", "-c", PYTHON],
    ["--with=find", "sh", "--", "-c", "find /job -delete; : > /job/out"],
]
wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for nth, words in enumerate(PROGRAMS):
        work = SCRATCH / f"work-{nth}"
        image = (SCRATCH if os.environ.get("CONTROL") else work) / f"env-{nth}"
        work.mkdir()
        image.mkdir()
        for path in (work / "raw", image / "table"):
            path.write_text("only copy\n")
        status, _, _ = cluster.call("run", "--image", image, *words, cwd=work)
        if status != 125 or not (work / "raw").exists() or not (work / "out").exists():
            wrong.append(f"`{words[-1]}` gave {status}, and left {os.listdir(work)}")
    # A refusal elsewhere does not make pruning a removal of /job.
    work, image = SCRATCH / "work-pruned", SCRATCH / "env-beside"
    for path in (work / "raw", work / "inbox/a", image / "table"):
        path.parent.mkdir(exist_ok=True)
        path.write_text("only copy\n")
    script = f"rm {image}/table && exit 3; rm inbox/a; rmdir -p /job/inbox; :"
    status, _, err = cluster.call("run", "--image", image, "--with=rm", "--with=rmdir", "sh", "--", "-c", script, cwd=work)
    if (status, os.listdir(work)) != (0, ["raw"]):
        wrong.append(f"pruning gave {status} and {err!r}, and left {os.listdir(work)}")
verdict(not wrong, "; ".join(wrong) or "its user's file is still there")
