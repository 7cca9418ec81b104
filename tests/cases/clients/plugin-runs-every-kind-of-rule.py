#!/usr/bin/env python3
"""Under the executor plugin, every kind of rule runs as a job, and the workflow leaves exactly the files of a local run.

Its sources, one input and its results lie outside the working folder. A second run finds nothing to do.
"""
import os

from client_rig import write
from rig import SCRATCH, Cluster, cannot_tell, verdict
from snakemake_rig import snakemake

os.environ["SEED"] = "7"
FILES = {
    "work/in.txt": "b\na\n",
    "far/in.txt": "far\n",
    "disk/old": "",
    "wrappers/upper/wrapper.py": "from snakemake.shell import shell\nshell('tr a-z A-Z < {snakemake.input} > {snakemake.output}')\n",
    "wrappers/upper/environment.yaml": "dependencies: []\n",
    "flow/config.yaml": "word: tide\n",
    "flow/scripts/helper.py": "MARK = '!'\n",
    "flow/scripts/step.py": "import helper\nopen(snakemake.output[0], 'w').write(snakemake.config['word'] + helper.MARK)\n",
    "flow/Snakefile": """
configfile: workflow.basedir + "/config.yaml"

rule all:
    input: "results/sorted", "python", "script", "wrapped", "gathered", "grouped", "piped", "shadowed"

rule by_shell:
    input: "in.txt", "../far/in.txt"
    output: "results/sorted"
    log: "logs/sort.log"
    threads: 2
    shell: "sort {input} > {output}; echo $SEED {threads} > {log}"

rule by_run:
    output: "python"
    run:
        with open(output[0], "w") as file:
            file.write(shell("echo 42", read=True))

rule by_script:
    output: "script", touch(".done"), touch(".marks/script")
    script: "scripts/step.py"

rule by_wrapper:
    input: "in.txt"
    output: "wrapped"
    wrapper: f"file://{os.path.abspath('../wrappers/upper')}"

checkpoint scatter:
    input: "in.txt"
    output: directory("parts")
    shell: "mkdir parts; split -l1 {input} parts/"

rule gather:
    input: lambda _: sorted(map(str, Path(checkpoints.scatter.get().output[0]).glob("a*")))
    output: "gathered"
    shell: "tail {input} > {output}"

rule first:
    output: temp("half")
    group: "pair"
    shell: "echo 1 > {output}"

rule second:
    input: "half"
    output: "grouped"
    group: "pair"
    shell: "cat {input} {input} > {output}"

rule produce:
    output: pipe("rows")
    shell: "seq 30000 > {output}"

rule consume:
    input: "rows"
    output: "piped"
    shell: "wc -l < {input} > {output}"

rule by_shadow:
    input: "in.txt"
    output: "shadowed"
    shadow: "minimal"
    shell: "tac {input} > litter; cp litter {output}"
""",
}
WORDS = "--snakefile", "../flow/Snakefile"
# Two groups of two rules, and seven other rules.
JOBS = 9


def run(name, cluster):
    top = SCRATCH / name
    write(FILES, top)
    (top / "work/results").symlink_to("../disk")
    status, printed = snakemake(top / "work", cluster, *WORDS)
    paths = [it.relative_to(top) for it in top.rglob("*") if not {".snakemake", "__pycache__"} & set(it.parts)]
    return status, printed, {str(it): (top / it).is_file() and (top / it).read_text() for it in paths}


status, printed, wanted = run("native", None)
if status:
    cannot_tell(f"the workflow fails natively: {printed[-1500:]}")
with Cluster(nodes=2, cpus=1.5) as cluster:
    status, printed, got = run("cluster", cluster)
    if status:
        verdict(False, f"{printed}\nwith the plugin Snakemake fails")
    _, again = snakemake(SCRATCH / "cluster/work", cluster, *WORDS)
    states = [job["state"] for job in cluster.listing("jobs")]
different = set(wanted.items()) ^ set(got.items())
is_done = "Nothing to be done" in again
verdict(not different and is_done and states == ["succeeded"] * JOBS, f"these differ: {different}; the jobs are {states}; a second run has nothing to do: {is_done}")
