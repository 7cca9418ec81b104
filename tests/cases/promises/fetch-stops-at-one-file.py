#!/usr/bin/env python3
# Expected to fail.
"""A file that cannot be put under its own name should get another, or at least not keep the job's other files from being fetched.
`fetch` gives up at the first such file, every time, so no command can get the rest. Two ordinary ways to get there are tried."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(Path(__file__).with_name("work.c"))
JOBS = {"one rank's file is another's folder": ["clash"],
        "two ranks write one name of 250 bytes": ["files", "a" * 250, "result.txt"]}
with Cluster(nodes=2) as cluster:
    missing = []
    for what, words in JOBS.items():
        job, folder = cluster.detach("-n", 2, program, "--", *words), Path(tempfile.mkdtemp(dir=SCRATCH))
        if cluster.call("wait", job)[0] != 0:
            cannot_tell("the job failed")
        for flags in ([], ["--overwrite"]):
            status, _, err = cluster.call("fetch", job, "--output-dir", folder, *flags)
        wanted = 1 if words == ["clash"] else 2
        if len(list(folder.glob("result.txt*"))) < wanted:
            missing.append(f"{what} (status {status}: {err.strip()[-32:]})")
    verdict(not missing, "rank 1's result.txt cannot be fetched when: " + "; ".join(missing) if missing else "the results were fetched")
