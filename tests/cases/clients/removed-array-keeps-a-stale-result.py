#!/usr/bin/env python3
"""A published file takes its name, whoever had that (STORES.md). No fault.

A plain job publishes 7.txt while an unrelated array, with other indexes and names, publishes in another folder. That array is removed.
Task 7 of a new array then writes 7.txt, and a job that comes after it must read the new one. CONTROL=1 does not remove the array."""
import os

from rig import SCRATCH, Cluster, cannot_tell, verdict

shared = SCRATCH / "shared"
shared.mkdir()
with Cluster(nodes=2) as cluster:
    def run(*words):
        job = cluster.detach(*words[:-1], "bash", "--", "-c", words[-1])
        status, _, err = cluster.call("wait", job, limit=120)
        status == 0 or cannot_tell(f"a job ended with {status}: {err}")
        return job, err + cluster.call("logs", job)[2]

    cluster.call("tenant", "set", "default", "--stores", f"file://{shared}")
    results = f"file://{shared}/results/"
    unrelated = cluster.detach("--array", "0-1", "--output", f"file://{shared}/elsewhere/", "--with", "sleep", "bash", "--", "-c", "sleep 10; echo > other.$TIDEWATER_INDEX")
    run("--output", results, "echo old > 7.txt")
    cluster.call("wait", unrelated, limit=120)[0] == 0 or cannot_tell("the unrelated array did not succeed")
    os.environ.get("CONTROL") or cluster.call("rm", unrelated)
    array, notices = run("--array", "6-8", "--output", results, "echo new > $TIDEWATER_INDEX.txt")
    reader, _ = run("--after", array, "--input", results, "echo $(< results/7.txt)")
    read = cluster.call("logs", reader)[1].strip()
names = sorted(it.name for it in (shared / "results").glob("[!.]*"))
verdict(read == "new", f"every job succeeded, and the last read {read!r} from 7.txt; the folder has {names}; notices: {notices!r}")
