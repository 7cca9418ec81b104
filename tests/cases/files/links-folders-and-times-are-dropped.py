#!/usr/bin/env python3
"""A script leaves symbolic links, empty folders, and files with times that matter. They must arrive as a native run leaves them.

A link must lead to the job's own file even if that has to be given another name. One that leads out of the folder is left out, and named.
"""
import os
import subprocess

from rig import SCRATCH, Cluster, verdict

SCRIPT = """mkdir -p out/empty; mkdir -m 700 private; echo old > dated; touch -d @1000000000.5 dated
echo data > z.dat; sleep 0.1; echo index > a.idx
ln -s ../z.dat out/latest; ln -s out/latest a-chain; ln -s out folder; ln -s none dangling; ln -s /etc/hostname outside; ln -s loop loop"""
LINKS = "echo $TIDEWATER_RANK > result; ln -s result latest; ln -s latest again; ln -s $PWD/result absolute"


def survey(folder):
    return {str(it.relative_to(folder)): (os.readlink(it) if it.is_symlink() else it.stat().st_mode) for it in folder.rglob("*")}


native, fetched, taken = (SCRATCH / name for name in ("native", "fetched", "taken"))
for folder in native, taken:
    folder.mkdir()
(taken / "result").write_text("the user's")
subprocess.run(["bash", "-ec", SCRIPT], cwd=native, check=True)
LEFT_OUT = ["outside"]
for name in LEFT_OUT:
    (native / name).unlink()
with Cluster(nodes=2) as cluster:
    commands = [f"--with={name}" for name in ("mkdir", "touch", "ln", "sleep")]
    for folder, ranks, script in (fetched, 1, SCRIPT), (fetched, 1, SCRIPT), (taken, 2, LINKS):
        status, _, err = cluster.call("run", "-n", ranks, *commands, "--output-dir", folder, "bash", "--", "-ec", script)
        is_silent = script == SCRIPT and any(f'"{name}" is left out' not in err for name in LEFT_OUT)
        if status != 0 or is_silent or survey(fetched) != survey(native):
            verdict(False, f"run gave {status} and {err!r}, and left {survey(fetched)} for {survey(native)}")
times = {name: (fetched / name).stat().st_mtime for name in ("dated", "z.dat", "a.idx")}
ends = [(taken / f"{name}{suffix}").read_text().strip() for suffix in ("", ".thread-1") for name in ("latest", "again", "absolute")]
verdict(times["dated"] == 1000000000.5 and times["z.dat"] < times["a.idx"] and ends == list("000111"), f"the times are {times}, and the links lead to {ends}")
