#!/usr/bin/env python3
"""Three jobs, each `--after` the last, of which the second is an array. They must read and leave what they do when run in turn natively.

That holds whether they are submitted at once or one by one, and whichever are fetched on the way. Fetching again changes nothing."""
import os
import subprocess

from change_rig import WORK, differences, texts, write
from rig import Cluster, verdict

FILES = {"table": "old\n", "log": "0\n", "raw": "raw\n", "stale/x": "x\n", "tool": "echo tool\n", "kept": "kept\n"}
STEPS = [
    "echo new > table; echo 1 >> log; mv raw cooked; rm -r stale; mkdir -p out/deep; echo tmp > tmp; ln -s table link; chmod +x tool; seq 200000 > out/deep/many",
    "[ ! -e raw ]; [ ! -e stale ]; cat table cooked tmp > out/$TIDEWATER_INDEX; echo 2.$TIDEWATER_INDEX >> log",
    "ls -R; cat link log out/[0-9] kept; ./tool; cksum out/deep/many; rm tmp; echo newer > table; mv out/0 first; echo 3 >> log; chmod 600 out/1",
]
FLAGS = ["--input=.", *(f"--with={it}" for it in ["cat", "chmod", "cksum", "ln", "ls", "mkdir", "mv", "rm", "seq"])]

write(FILES, WORK / "native")
for script, index in (STEPS[0], ""), (STEPS[1], "0"), (STEPS[1], "1"), (STEPS[2], ""):
    printed = subprocess.check_output(["bash", "-ec", script], cwd=WORK / "native", text=True, env=os.environ | {"TIDEWATER_INDEX": index, "LC_ALL": "C"})
wanted = texts(WORK / "native")

with Cluster(nodes=2, cpus=1) as cluster:
    for way, awaited, fetched in ("at-once", [], []), ("unfetched", [0, 1], []), ("first", [0], [0]), ("second", [1], [1]), ("each", [0, 1], [0, 1]):
        folder, jobs = WORK / way, []
        write(FILES, folder)
        for nth, script in enumerate(STEPS):
            flags = [*FLAGS, *[f"--after={it}" for it in jobs[-1:]], *["--array=0-1"] * (nth == 1), "--env=LC_ALL=C"]
            jobs.append(cluster.detach(*flags, "bash", "--", "-ec", script, cwd=folder))
            for verb in ["wait"] * (nth in awaited) + ["fetch"] * (nth in fetched):
                cluster.call(verb, jobs[-1], cwd=folder)
        (status, _, err), out = cluster.call("wait", jobs[-1]), cluster.call("logs", jobs[-1])[1]
        if (status, out) != (0, printed):
            verdict(False, f"{way}: the last job gave {status}, {out!r} and {err!r}, and natively it prints {printed!r}")
        for job in [jobs[-1], jobs[-1], *(it for nth, it in enumerate(jobs) if not fetched)]:
            status, _, err = cluster.call("fetch", job, cwd=folder)
            if status != 0 or texts(folder) != wanted or (folder / "out/1").stat().st_mode & 0o777 != 0o600:
                verdict(False, f"{way}: fetching job {jobs.index(job)} gave {status} and {err!r}, and left {str(differences(wanted, texts(folder)))[:600]}")
verdict(True, "every chain matched its native run")
