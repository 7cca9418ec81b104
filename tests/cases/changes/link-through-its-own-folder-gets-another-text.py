#!/usr/bin/env python3
"""A link whose `..` leaves only folders that hold the link must keep its text. Any other must lead to the same file,
even once a later job has put a link in place of the folder that its text went through."""
import os

from change_rig import HOME, WORK, write
from rig import Cluster, verdict

TEXTS = {"sub/absolute": f"{WORK}/sub/../data", "sub/deep/relative": "../deep/../../data", "round": "../work/sub/./x"}
write({"data": "data\n", "sub/x": "x\n", "sub/deep/y": "", "other/z": "", "../data": "private\n"})
with Cluster(nodes=2, cpus=1) as cluster:
    script = "".join(f"ln -s {text} {name}; " for name, text in TEXTS.items()) + "ln -s other/../data bent"
    ran = [cluster.call("run", "sh", "--", "-ec", it, cwd=WORK) for it in (script, "rm -r other; ln -s . other")]
found, end = {name: os.readlink(WORK / name) for name in TEXTS}, (WORK / "bent").resolve().relative_to(HOME.resolve())
verdict([it[0] for it in ran] == [0, 0] and found == TEXTS and str(end) == "work/data", f"the jobs gave {ran}, and left {found} and a link to {end}")
