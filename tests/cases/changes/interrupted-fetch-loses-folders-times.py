#!/usr/bin/env python3
"""A job copies a tree of old folders, and changes and dates old ones. Fetches are killed on the way, and the last must leave all as a
whole one does, with modes and times. A folder that the user changes in between keeps the user's time."""
import os
import subprocess
import time

from change_rig import WORK, differences, survey, write
from rig import BIN, Cluster, verdict

SCRIPT = "cp -a tree copy; for it in aged alien; do echo new > $it/new; touch -d @2000 $it; done; echo new > both/file"
native, folder = WORK / "native", WORK / "job"
for each in native, folder:
    write({f"{name}/file": "text\n" for name in ["aged", "alien", "both", *(f"tree/{nth:03}" for nth in range(300))]}, each)
    subprocess.run("chmod 775 tree/*; find . -exec touch -d @1000 {} +", shell=True, cwd=each, check=True)
subprocess.run(SCRIPT, shell=True, cwd=native, check=True)
with Cluster(nodes=2, cpus=1) as cluster:
    job = cluster.detach("--input=.", "--with=cp", "--with=touch", "sh", "--", "-ec", SCRIPT, cwd=folder)
    cluster.call("wait", job)
    for name in "copy/010", "copy/000/file", "copy/020/file":
        fetch = subprocess.Popen([BIN, "fetch", job], cwd=folder, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdout=subprocess.DEVNULL)
        while fetch.poll() is None and not (folder / name).exists():
            pass
        fetch.kill()
        if fetch.wait() == 0:
            break
    time.sleep(2.5)
    for each in native, folder:
        (each / "alien/file").unlink()
    status, _, err = cluster.call("fetch", job, cwd=folder)
wrong = differences(survey(native), survey(folder))
verdict(status == 0 and not wrong, f"fetch gave {status} and {err[-200:]!r}, and {len(wrong)} names are wrong, such as {list(wrong.items())[:3]}")
