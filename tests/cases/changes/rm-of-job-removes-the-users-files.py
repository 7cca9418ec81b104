#!/usr/bin/env python3
"""A script that makes itself a fresh `/job`, as one written for a container does, leaves its user's files alone. It delivers its result, and fails with 125.

Trigger: it tries to remove or rename `/job` itself. Other removals through `/job` are made.
Cause: every call took `/job` for the working folder, and every removal there came back."""

import os

from rig import SCRATCH, Cluster, cannot_tell, until, verdict

os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
ALL = ["link", "raw", "sub", "sub/empty", "sub/raw"]
TOOLS = [f"--with={it}" for it in ("rm", "mkdir", "mv", "sleep")]
# Each with its status, what its user has afterwards, and what it sees itself.
SCRIPTS = [
    ("rm -rf /job; mkdir -p /job", 125, ALL, ""),
    ("rm -rf /job/", 125, ALL, ""),
    ("mv raw staged; echo > own; rm -rf /job", 125, ALL, ""),
    ("mv /job /tmp/old-job || rm -rf /job/*", 125, ALL, ""),
    ("mv /job /tmp/old-job; rm -rf /tmp/old-job", 0, ALL, "link raw sub "),
    ("rm /job/raw; rm -r sub", 0, ["link"], "link "),
    ("rm -rf /job/*", 0, [], ""),
]


def prepare(label):
    work = SCRATCH / f"work-{label}"
    (work / "sub/empty").mkdir(parents=True)
    (work / "link").symlink_to("sub")
    for name in ("raw", "sub/raw"):
        (work / name).write_text("only copy\n")
    return work


def names_in(work):
    return sorted(
        str(it.relative_to(work)) for it in [*work.glob("*"), *work.glob("sub/*")]
    )


with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (script, wanted, kept, seen) in enumerate(SCRIPTS):
        work = prepare(nth)
        status, out, err = cluster.call(
            "run",
            *TOOLS,
            "sh",
            "--",
            "-c",
            f"{script}; echo 1 > /job/out; echo *",
            cwd=work,
        )
        is_told = ("tried to remove or rename /job" in err) == (wanted == 125)
        if (status, names_in(work), out.split()) != (
            wanted,
            sorted([*kept, "out"]),
            sorted([*seen.split(), "out"]),
        ) or not is_told:
            verdict(
                False,
                f"`{script}` gave {status}, {out!r} and {err!r}, and left {names_in(work)}",
            )
    # A thread that is stopped never reaches its exit.
    work = prepare("cancelled")
    job = cluster.detach(
        *TOOLS,
        "sh",
        "--",
        "-c",
        "rm -rf /job; echo new > /job/raw; echo ready; sleep 1000",
        cwd=work,
    )
    until(lambda: "ready" in cluster.call("logs", job)[1], 120) or cannot_tell("the job did not start")
    cluster.call("cancel", job)
    cluster.call("wait", job)
    status, _, err = cluster.call("fetch", job, cwd=work)
    if (status, names_in(work), (work / "raw").read_text()) != (
        125,
        [*ALL, f"unfinished.job-{job}"],
        "only copy\n",
    ):
        verdict(
            False,
            f"the fetch of a cancelled job gave {status} and {err!r}, and left {names_in(work)}",
        )
verdict(True, "its user lost only what it removed without touching /job itself")
