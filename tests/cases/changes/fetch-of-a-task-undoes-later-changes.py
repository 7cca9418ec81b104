#!/usr/bin/env python3
"""After an array was fetched, its user puts back a link, a mode and a folder. A `fetch` of one task must leave all three.

CONTROL=1 fetches the whole array again.
"""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

work = SCRATCH / "work"
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
for name in ("old", "new"):
    (work / name).mkdir(parents=True)
(work / "table").touch()


def put_back():
    (work / "current").unlink(missing_ok=True)
    (work / "current").symlink_to("old")
    (work / "table").chmod(0o600)
    (work / "inbox").mkdir()


def state():
    return os.readlink(work / "current"), oct((work / "table").stat().st_mode), (work / "inbox").exists()


put_back()
with Cluster(nodes=2, cpus=1) as cluster:
    script = "[ $TIDEWATER_INDEX = 1 ] || { ln -sfn new current; chmod 644 table; rmdir inbox; }"
    array = cluster.detach("--array=0-1", "--with=ln", "--with=chmod", "--with=rmdir", "sh", "--", "-ec", script, cwd=work)
    if cluster.call("wait", array)[0] or cluster.call("fetch", array, cwd=work)[0]:
        cannot_tell("the array failed")
    put_back()
    wanted = state()
    status, _, err = cluster.call("fetch", array if os.environ.get("CONTROL") else f"{array}_0", cwd=work)
verdict(state() == wanted, f"fetch gave {status} and {err!r}, and left {state()} for {wanted}")
