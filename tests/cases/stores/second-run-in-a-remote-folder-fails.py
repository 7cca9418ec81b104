#!/usr/bin/env python3
# Expected to fail.
"""A job writes an index in a remote input's folder. Its second run gives the name to the new one, and keeps the old one, which it could not see.

Cause: the first run's file is hidden from the second, and so passes for a change of its user's."""

import os

from stores_rig import SCRATCH, SHARED, Cluster, allowing, demand, verdict

(SHARED / "ref").mkdir()
(SHARED / "ref/genome").write_text("ACGT\n")
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")


def job(text):
    return (
        f"--input={SHARED.as_uri()}/ref/",
        "sh",
        "--",
        "-c",
        f"echo {text} > ref/index",
    )


def check(status, wanted_status, index, others):
    files = {
        it.name: it.read_text().strip()
        for it in (work / "ref").iterdir()
        if it.name != "genome"
    }
    rest = sorted(text for name, text in files.items() if name != "index")
    demand(
        (status, files.get("index"), rest) == (wanted_status, index, others),
        f"in {work} the status was {status}, with {files}",
    )


with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    # In the second, the URL is the user's own folder.
    for work in SCRATCH / "work", SHARED:
        work.mkdir(exist_ok=True)
        for text, kept in ("first", []), ("first", []), ("second", ["first"]):
            check(cluster.call("run", *job(text), cwd=work)[0], 0, text, kept)
        demand(
            len(list(work.glob("ref/.tidewater-index.before-*"))) == 1,
            "the old index is in sight",
        )
        # An edit that comes after the submission keeps the name.
        third = cluster.detach(*job("third"), cwd=work)
        cluster.call("wait", third)
        (work / "ref/index").write_text("edited\n")
        check(
            cluster.call("fetch", third, cwd=work)[0], 125, "edited", ["first", "third"]
        )
verdict(True, "each run's index had the name, and none was lost")
