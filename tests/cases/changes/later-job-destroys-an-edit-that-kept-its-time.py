#!/usr/bin/env python3
"""A user fetches a job, corrects one result in a way that keeps its size and time, and makes another private.
Fetching the next job of the chain must leave both alone, and still replace a third.

CONTROL=1 fetches the first job before the second is submitted.
"""
import os

from rig import SCRATCH, Cluster, verdict

work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("sh", "--", "-c", "echo 2026 > year; echo a > names; echo a > third", cwd=work)
    cluster.call("wait", first)
    if os.environ.get("CONTROL"):
        cluster.call("fetch", first, cwd=work)
    second = cluster.detach("--after", first, "--with=rm", "sh", "--", "-c", "rm year; echo b > names; echo b > third", cwd=work)
    cluster.call("wait", second)
    cluster.call("fetch", first, cwd=work)
    before, last_ns = (work / "year").stat(), max(it.stat().st_ctime_ns for it in work.iterdir())
    # Times of change move on only at a tick of the kernel's.
    while not (SCRATCH / "tick").exists() or (SCRATCH / "tick").stat().st_ctime_ns <= last_ns:
        (SCRATCH / "tick").touch()
    (work / "year").write_text("2027\n")
    os.utime(work / "year", ns=(before.st_atime_ns, before.st_mtime_ns))
    (work / "names").chmod(0o600)
    status, _, err = cluster.call("fetch", second, cwd=work)
is_kept, mode = (work / "year").exists(), (work / "names").stat().st_mode & 0o777
verdict((status, is_kept, mode, (work / "third").read_text()) == (125, True, 0o600, "b\n"), f"fetch gave {status} and {err!r}; the edit is kept: {is_kept}, and the mode is {mode:o}")
