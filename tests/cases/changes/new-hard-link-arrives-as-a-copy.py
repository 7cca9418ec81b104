#!/usr/bin/env python3
"""A job links files that it does not write. Their names must be one file here, and in a later job. That must not make
them pass for changed to other jobs, nor let a job reach a file outside its folder."""
import os
import subprocess

from change_rig import HOME, WORK, texts, write
from rig import BIN, Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    write({"a": "a\n", "moved": "m\n", "../outside": "o\n"}, folder := WORK / "plain")
    inodes = [(folder / it).stat().st_ino for it in ("a", "moved")]
    ran = cluster.call("run", "--input=../outside", "sh", "--", "-ec", "mkdir d; ln a d/b; ln moved m1; mv moved m2; ln ../outside o", cwd=folder)
    found = [(folder / it).stat().st_ino for it in ("a", "d/b", "m1", "m2")]
    if ran[0] != 0 or found != [inodes[0]] * 2 + [inodes[1]] * 2 or (folder / "o").samefile(WORK / "outside"):
        verdict(False, f"run gave {ran}, and the inodes {found} for {inodes}")

    write({"a": "a\n"}, folder := WORK / "chain")
    first = cluster.detach("ln", "--", "a", "b", cwd=folder)
    ran = cluster.call("run", "--after", first, "sh", "--", "-ec", "echo more >> b; cat a", cwd=folder)
    if ran[:2] != (0, "a\nmore\n") or texts(folder) != dict.fromkeys("ab", "a\nmore\n") or not (folder / "a").samefile(folder / "b"):
        verdict(False, f"the later job gave {ran}, and left {texts(folder)}")

    write({"read": "read\n", "replaced": "old\n"}, folder := WORK / "siblings")
    linker = cluster.detach("--with=ln", "sh", "--", "-ec", "ln read r1; ln read r2; ln replaced kept", cwd=folder)
    cluster.call("wait", linker)
    # A folder outside is listed only when the job first looks into it.
    gates = [HOME / f"gates/{it:02}" for it in range(90)]
    for gate in gates:
        gate.mkdir(parents=True)
    script = "echo up; for it in ~/gates/*; do [ -e $it/go ] && break; sleep 1; done; cat re$(echo ad); rm replaced; echo new > replaced"
    env = os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}
    run = subprocess.Popen([BIN, "run", "sh", "--", "-c", script], cwd=folder, env=env, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE)
    run.stdout.readline()
    cluster.call("fetch", linker, cwd=folder)
    for gate in gates:
        (gate / "go").touch()
    out, due = run.stdout.read(), dict.fromkeys(["read", "r1", "r2"], "read\n") | {"kept": "old\n", "replaced": "new\n"}
    is_right = (run.wait(), out, texts(folder)) == (0, "read\n", due) and (folder / "read").stat().st_nlink == 3
verdict(is_right, f"beside a job that linked its files, run gave {run.returncode} and {out!r}, and left {texts(folder)}")
