#!/usr/bin/env python3
"""A fetched link to a folder must show what it did in the job, though the folder's files were renamed, or lie apart from its inputs."""
from client_rig import PROJECT, native, write
from rig import Cluster, verdict

SHOW = "grep -R '' latest/ | sort"
NESTED = "mkdir -p r/deep; echo {0} > r/deep/x; echo same > r/y; ln -sf deep/x r/best; ln -sfn r latest"
WAYS = {
    "an input folder": (["--input=data", "--output-dir=out"], "echo 1 > data/deep/new; ln -s data latest", "out/latest"),
    "inputs in a folder": (["--input=data/deep/old", "--output-dir=out"], "echo 1 > data/new; ln -s data latest", "out/latest"),
    "a replaced input": (["--input=data"], "echo 1 > data/deep/old; ln -s data latest", "latest"),
    "the user's folder": ([], "mkdir -p data; echo 1 > data/new; ln -s data first; ln -s first latest", "latest"),
    "a second run": ([], NESTED.format(2), "latest"),
    "a second run into another folder": (["--output-dir=out"], NESTED.format(2), "out/latest.job-*"),
    "a second run that overwrites": (["--overwrite"], NESTED.format(2), "latest"),
}
wrong = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for way, (options, script, link) in WAYS.items():
        folder, words = PROJECT / way, ["run", *options, *(f"--with={it}" for it in ("ln", "mkdir", "grep", "sort")), "bash", "--", "-ec"]
        write({"data/top": "top\n", "data/deep/old": "old\n"}, folder)
        if "second run" in way:
            cluster.call(*words, NESTED.format(1), cwd=folder)
        status, out, err = cluster.call(*words, f"{script}; {SHOW}", cwd=folder)
        here = native("bash", "-ec", f"cd {link}; grep -R '' . | sed s/./latest/", cwd=folder)[1]
        if status or sorted(here.split()) != sorted(out.split()):
            wrong[way] = status, out, here, err[-200:]
verdict(not wrong, f"{list(wrong)} differ from the job's view: {wrong}")
