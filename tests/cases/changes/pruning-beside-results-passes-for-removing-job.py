#!/usr/bin/env python3
# Expected to fail.
"""A program that prunes an empty folder below `/job` succeeds while its results lie in `/job`, as it did under 0.3.0.

Promise: only a thread that tries to remove `/job` "once it is emptied" fails with 125 (PROGRAMS.md).
Trigger: `os.removedirs` and `os.renames` go up until a folder is not empty, and the job has used up all that its user had at the top of
the working folder. With CONTROL=1 the user has one more file there.
Cause: `check_removal_of_job_link` in crates/worker/src/thread/linux/job_link.rs takes `/job` for emptied though it holds the job's
results, or its user's files under new names.
"""

import os

from rig import SCRATCH, Cluster, missed, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
SCRIPT = """import os, shutil
os.mkdir('/job/done')
shutil.copyfile('/job/inbox/a', '/job/done/a')
os.remove('/job/inbox/a')
os.removedirs('/job/inbox')
"""
work = SCRATCH / "work"
(work / "inbox").mkdir(parents=True)
(work / "inbox/a").write_text("text\n")
if os.environ.get("CONTROL"):
    (work / "notes").touch()
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call(
        "run", "--input=inbox", "/usr/bin/python3", "--", "-c", SCRIPT, cwd=work
    )
status is not None or missed("the job did not end in time")
verdict(
    status == 0 and (work / "done/a").exists(),
    f"the job gave {status}: {err.strip().splitlines()[-1:]}",
)
