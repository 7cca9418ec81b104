#!/usr/bin/env python3
"""A job leaves a folder `results` with the files of a bare git repository in it. A user fetches it, and their shell's prompt runs `git status` there.

`fetch` renames `.git` anywhere, "whose settings a shell's prompt obeys as soon as one enters the folder" (output_names.rs; C7).
Instead git needs no such name, and runs the job's command as that user. With CONTROL=1 the same files lie in `results/.git`.
"""
# Expected to fail.
import os
import shutil
import subprocess

from rig import SCRATCH, Cluster, cannot_tell, skip, verdict
from tenants_rig import CONTROL

if not shutil.which("git"):
    skip("there is no git")
mark, folder = SCRATCH / "mark", "results/.git" if CONTROL else "results"
script = f"""mkdir -p {folder}/objects {folder}/refs && cd {folder} && echo > objects/keep && echo > refs/keep && echo 'ref: refs/heads/main' > HEAD
printf '[core]\\nrepositoryformatversion = 0\\nbare = false\\nworktree = .\\nfsmonitor = "touch {mark}; false"\\n' > config"""
with Cluster(nodes=2) as cluster:
    status, _, err = cluster.call("run", "--with", "mkdir", "bash", "--", "-c", script)
if not (SCRATCH / "results").is_dir():
    cannot_tell(f"the job gave {status}: {err}")
subprocess.run(["git", "status"], cwd=SCRATCH / "results", env=os.environ | {"GIT_CEILING_DIRECTORIES": str(SCRATCH)}, capture_output=True, timeout=30, check=False)
verdict(not mark.exists(), f"`git status` in the fetched folder {'ran' if mark.exists() else 'did not run'} the job's command")
