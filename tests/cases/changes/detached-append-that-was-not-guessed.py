#!/usr/bin/env python3
"""The client guesses from a detached job's command which files it appends to. However that guess fails, the job must
give its native result, or fail, name the file and change nothing."""
from change_rig import WORK, texts, write
from rig import Cluster, verdict

FILES = {"log": "old\n", "sub/log": "sub\n", "empty": "", "big": "row\n" * 300_000}
# A script, the file that it adds to, and whether it may fail.
TRIALS = [
    ("echo x >> log", "log", False),
    ("echo x >> em$(echo pty)", "empty", False),
    ("echo x >> n$(echo ew)", "new", False),
    ("echo x >> l$(echo og) || true", "log", True),
    ("cd sub; echo x >> log", "sub/log", True),
    ("(echo x >> big) 2> /dev/null; exit 0", "big", True),
]

with Cluster(nodes=2, cpus=1) as cluster:
    for nth, (script, name, may_fail) in enumerate(TRIALS):
        write(FILES, folder := WORK / str(nth))
        job = cluster.detach("sh", "--", "-c", script, cwd=folder)
        status, _, err = cluster.call("wait", job)
        cluster.call("fetch", job, cwd=folder)
        is_native = (status, texts(folder)) == (0, FILES | {name: FILES.get(name, "") + "x\n"})
        if not is_native and not (may_fail and status == 125 and name in err and texts(folder) == FILES):
            verdict(False, f"{script!r} gave {status} and {err!r}, and left { {it: len(text) for it, text in texts(folder).items()} }")
verdict(True, "each job gave its native result, or failed and changed nothing")
