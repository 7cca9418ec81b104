#!/usr/bin/env python3
# Expected to fail.
"""Two jobs run after a third. One links its result, and the other removes it. The link that a fetch makes must not withhold the removal.

CONTROL=1 fetches the first job before the others are submitted.
"""
import os

from rig import SCRATCH, Cluster, missed, verdict

CONTROL = bool(os.environ.get("CONTROL"))
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo a > table", cwd=work)
    if CONTROL:
        cluster.call("wait", first)
        cluster.call("fetch", first, cwd=work)
    jobs = [cluster.detach("--after", first, *words, cwd=work) for words in (["ln", "--", "table", "kept"], ["rm", "--", "table"])]
    all(cluster.call("wait", it)[0] == 0 for it in jobs) or missed("a job failed")
    cluster.call("fetch", first, cwd=work)
    # Times of change move on only at a tick of the kernel's.
    while not (SCRATCH / "tick").exists() or (SCRATCH / "tick").stat().st_ctime_ns <= (work / "table").stat().st_ctime_ns:
        (SCRATCH / "tick").touch()
    cluster.call("fetch", jobs[0], cwd=work)[0] == 0 or missed("the link was not made")
    status, _, err = cluster.call("fetch", jobs[1], cwd=work)
found = sorted(it.name for it in work.iterdir())
verdict((status, found) == (0, ["kept"]), f"fetch gave {status} and {err!r}, and left {found}")
