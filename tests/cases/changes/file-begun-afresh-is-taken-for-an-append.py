#!/usr/bin/env python3
"""A script that begins its table afresh, with `rm -f; touch; >>`, never has an earlier run's rows in it, and can publish it again.

Trigger: two such jobs are submitted before either is fetched, or publish in one place. With CONTROL=1 they begin with `: >`."""
import os

from rig import SCRATCH, Cluster, verdict

work, other, shared = SCRATCH / "work", SCRATCH / "other", SCRATCH / "shared"
for folder in (work, other, shared):
    folder.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
begin = ": > out" if os.environ.get("CONTROL") else "rm -f out; touch out"
both = [["--with=rm", "--with=touch", "sh", "--", "-c", f"{begin}; echo {it} >> out"] for it in ("old", "new")]
with Cluster(nodes=2, cpus=1) as cluster:
    cluster.call("tenant", "set", "default", "--stores", shared.as_uri())
    jobs = [cluster.detach(*it, cwd=work) for it in both]
    fetched = [(cluster.call("wait", it), cluster.call("fetch", it, cwd=work))[1][0] for it in jobs]
    published = [cluster.call("run", "--output", shared.as_uri(), *it, cwd=other)[0] for it in both]
here, there = (work / "out").read_text(), (shared / "out").read_text()
verdict(here != "old\nnew\n" and (published, there) == ([0, 0], "new\n"), f"fetching gave {fetched} and {here!r}; publishing gave {published} and {there!r}")
