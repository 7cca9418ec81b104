#!/usr/bin/env python3
"""A script that makes itself a fresh `/job`, as one written for a container does, leaves its user's files alone. It no longer sees them.

Trigger: it removes them by way of `/job`.
Cause: every call took `/job` for the working folder, and every removal there came back."""
import os

from rig import SCRATCH, Cluster, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
ALL = ["link", "raw", "sub", "sub/empty", "sub/raw"]
# Each with what its user has afterwards, and what it sees itself.
SCRIPTS = [
    ("rm -rf /job; mkdir -p /job", ALL, ""),
    ("rm -rf /job/", ALL, ""),
    ("rm -rf /job/*", ALL, ""),
    ("find /job -mindepth 1 -delete", ALL, ""),
    ("mv raw staged; echo > own; rm -rf /job", ALL, ""),
    ("mv /job /tmp/old-job; rm -rf /tmp/old-job", ALL, "link raw sub "),
    ("find /job > /dev/null; rm /job/raw; rm -r sub", ["link", "raw"], "link "),
]
with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (script, kept, seen) in enumerate(SCRIPTS):
        work = SCRATCH / f"work-{nth}"
        (work / "sub/empty").mkdir(parents=True)
        (work / "link").symlink_to("sub")
        for name in ("raw", "sub/raw"):
            (work / name).write_text("only copy\n")
        status, out, err = cluster.call("run", *(f"--with={it}" for it in ("rm", "mkdir", "mv", "find")), "sh", "--", "-c", f"{script}; echo 1 > /job/out; echo *", cwd=work)
        left = sorted(str(it.relative_to(work)) for it in [*work.glob("*"), *work.glob("sub/*")])
        is_told = ("by way of /job" in err) == ("raw" not in seen)
        if (status, left, out.split()) != (0, sorted([*kept, "out"]), sorted([*seen.split(), "out"])) or not is_told:
            verdict(False, f"`{script}` gave {status}, {out!r} and {err!r}, and left {left}")
verdict(True, "its user lost only what it removed by another way")
