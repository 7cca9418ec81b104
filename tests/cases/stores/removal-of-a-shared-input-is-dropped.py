#!/usr/bin/env python3
# Expected to fail.
"""A job's changes to a `file://` input that lies in its working folder come back, as those to any file there do."""
import os
import shutil
import subprocess

from stores_rig import SCRATCH, SHARED, Cluster, allowing, demand, verdict


def survey(top):
    return {str(it.relative_to(top)): (it.stat().st_mode, it.is_file() and it.read_bytes()) for it in top.rglob("*")}


os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with allowing(Cluster(nodes=2, cpus=1)) as cluster:
    # The folder's own path is the input's only name, and then its second.
    for nth, data in enumerate(["data", "in/data"]):
        work, native = SHARED / f"work-{nth}", SCRATCH / f"native-{nth}"
        (work / data / "empty").mkdir(parents=True)
        for name in "abcdef":
            (work / data / name).write_text(f"{name}\n")
        shutil.copy(shutil.which("true"), work / data)
        shutil.copytree(work, native)
        script = f"set -e; mkdir done; mv {data}/a done; cd {data}; ./true; gzip -n b; rm c; chmod 600 d; echo more >> e; echo new > f; rmdir empty"
        subprocess.run(["sh", "-c", script], cwd=native, check=True)
        # Being detached, it can have the bytes only from the store.
        job = cluster.detach(f"--input={(work / data).as_uri()}/", *(f"--with={it}" for it in ("mkdir", "mv", "gzip", "rm", "chmod", "rmdir")), "sh", "--", "-c", script, cwd=work)
        got = cluster.call("wait", job), cluster.call("fetch", job, cwd=work)
        differing = {name for name, _ in survey(work).items() ^ survey(native).items()}
        demand(got[0][0] == got[1][0] == 0 and not differing, f"with {data}, wait and fetch gave {got}, and these differ: {differing}")
verdict(True, "the folder is as a native run leaves it")
