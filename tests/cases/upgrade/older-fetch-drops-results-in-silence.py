#!/usr/bin/env python3
"""0.3.0's `fetch` is given jobs that this build's `run` submitted. It must get plain results, and refuse what it cannot apply.

That is a renamed input, a removal, a file outside the job's folder, and an append of which only the end was delivered.
"""
import os
import subprocess

import rig
from rig import SCRATCH, Cluster, build, cannot_tell, verdict
from upgrade_rig import BARRIER, NEW, OLD

folder = SCRATCH / "project"
folder.mkdir()
for name in "sample", "log":
    (folder / name).write_text("first\n")
SCRIPTS = {"plain": "mkdir results; echo 1 > results/count", "rename": "mv sample result", "removal": "rm sample", "outside": "echo 2 > ../report"}
with Cluster(nodes=2) as cluster:
    jobs = {name: cluster.detach("--input=sample", "--with=mkdir", "--with=mv", "--with=rm", "sh", "--", "-c", script, cwd=folder)
            for name, script in SCRIPTS.items()}
    all(cluster.call("wait", it)[0] == 0 for it in jobs.values()) or cannot_tell("a job failed")
    cluster.call("tenant", "set", "default", "--max-memory", "128MiB")
    words = [NEW, "run", f"--with={build(BARRIER)}", "--output-dir", SCRATCH / "copy", "sh", "--", "-c", "barrier; g=g; echo last >> lo$g"]
    with subprocess.Popen(words, cwd=folder, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                          stderr=subprocess.DEVNULL) as run:
        run.stdout.readline()
        (folder / "log").write_text("first\nsecond\n")  # So it is never sent.
        cluster.call("tenant", "set", "default", "--max-memory", "8GiB")
        run.communicate()
    (SCRATCH / "copy/log").read_text() == "last\n" or cannot_tell("the job was sent the log")
    [jobs["append"]] = {it["id"] for it in cluster.listing("jobs")} - set(jobs.values())
    rig.BIN = OLD
    fetched = {name: cluster.call("fetch", job, "--overwrite", cwd=folder) for name, job in jobs.items()}
wrong = {name: it for name, it in fetched.items() if not (it[0] == 0 if name == "plain" else it[0] == 125 and "cannot apply" in it[2])}
files = {str(it.relative_to(folder)): it.read_text() for it in folder.rglob("*") if it.is_file()}
verdict(not wrong and files == {"sample": "first\n", "log": "first\nsecond\n", "results/count": "1\n"}, f"fetch gave {wrong}, and left {files}")
