#!/usr/bin/env python3
"""Workflows with ordinary kinds of `shell` rule are run natively, and with the profile.

Rules need no change (D10), so each should leave the same output. Each of these fails instead: an input by an absolute path or one
above the folder, a program named by its path, a copy to the input's base name, a results folder that is a link, and a group.
CONTROL=1 runs one plain rule.
"""
# Expected to fail.
from concurrent.futures import ThreadPoolExecutor

from client_rig import CONTROL, snakemake, write
from rig import SCRATCH, Cluster, cannot_tell, verdict


def rule(source, command, output="out.txt", more="", name="step"):
    return f"rule {name}:\n    input: {source}\n    output: {output!r}\n{more}    shell: {command!r}\n"


COPY, GROUP = "cat {input} > {output}", "    group: 'both'\n"
KINDS = {"plain": (rule("'raw/in.txt'", COPY), "out.txt")} if CONTROL else {
    "absolute input": (rule("os.path.abspath('raw/in.txt')", COPY), "out.txt"),
    "input above": (rule("'../in.txt'", COPY), "out.txt"),
    "program by path": (rule("'raw/in.txt'", "/bin/cat {input} > {output}"), "out.txt"),
    "copy to base name": (rule("'raw/in.txt'", "cp {input} {output}", "in.txt"), "in.txt"),
    "linked folder": (rule("'raw/in.txt'", COPY, "results/out.txt"), "results/out.txt"),
    "group": (rule("'mid.txt'", COPY, more=GROUP) + rule("'raw/in.txt'", COPY, "mid.txt", GROUP, "first"), "out.txt"),
}


def works(kind, cluster=None):
    top = SCRATCH / f"{kind}-{bool(cluster)}".replace(" ", "-")
    write({"work/Snakefile": KINDS[kind][0], "work/raw/in.txt": "row\n", "in.txt": "row\n", "big-disk/other": ""}, top)
    (top / "work/results").symlink_to("../big-disk")
    return snakemake(top / "work", cluster)[0] == 0 and (top / "work" / KINDS[kind][1]).read_text() == "row\n"


with ThreadPoolExecutor(3) as pool, Cluster(nodes=2, cpus=1) as cluster:
    if not all(pool.map(works, KINDS)):
        cannot_tell("a workflow fails natively")
    failed = [kind for kind, ok in zip(KINDS, pool.map(lambda kind: works(kind, cluster), KINDS)) if not ok]
verdict(not failed, f"of {len(KINDS)} kinds of rule, these fail with the profile: {failed}")
