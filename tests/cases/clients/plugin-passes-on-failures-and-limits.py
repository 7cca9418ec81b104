#!/usr/bin/env python3
"""Under the executor plugin a failed rule leaves its log and no output, a retry is a new job, resources reach the cluster, and Ctrl-C cancels."""
import os
import signal

from client_rig import PROJECT, text_of, write
from rig import Cluster, until, verdict
from snakemake_rig import snakemake, start

write({"Snakefile": """
rule fail:
    output: "half"
    log: "fail.log"
    shell: "echo half > {output}; echo why > {log}; exit 3"

rule retry:
    output: "attempt"
    resources: attempt=lambda _, attempt: attempt, mem_mb=lambda _, attempt: 300 * attempt, runtime="2h"
    shell: "echo {resources.attempt} > {output}; [ {resources.attempt} = 2 ]"

rule late:
    output: "never"
    resources: tidewater_extra="--time=1s"
    shell: "sleep 3600; touch {output}"

rule endless:
    output: "unfinished"
    shell: "echo begun > {output}; echo sleeping; sleep 3600"
"""})


def demand(holds, why):
    if not holds:
        verdict(False, why)


def jobs(name):
    return [job for job in cluster.listing("jobs") if job["name"] == name]


signal.signal(signal.SIGINT, signal.default_int_handler)
with Cluster(nodes=2, cpus=1.5) as cluster:
    status, printed = snakemake(PROJECT, cluster, "half")
    demand(status and text_of(PROJECT / "fail.log") == "why\n" and not (PROJECT / "half").exists(), f"a failed rule gave {status}: {printed}")

    status, printed = snakemake(PROJECT, cluster, "attempt", "--retries", "1")
    demand((status, text_of(PROJECT / "attempt")) == (0, "2\n"), f"a rule with a retry gave {status}: {printed}")
    demand([job["time_limit_s"] for job in jobs("retry")] == [7200] * 2, f"its jobs are {jobs('retry')}")

    status, printed = snakemake(PROJECT, cluster, "attempt", "--force", "--set-resources", "retry:mem_mb=1000000")
    demand(status and "931" in printed, f"a rule that needs more memory than any node has gave {status}: {printed}")

    status, printed = snakemake(PROJECT, cluster, "never")
    demand(status and "status 124" in printed, f"a rule that ran out of time gave {status}: {printed}")

    with start(PROJECT, cluster, "unfinished") as run:
        demand("sleeping\n" in run.stdout, "the endless rule never began")
        os.killpg(run.pid, signal.SIGINT)
        run.communicate()
    demand(run.returncode and until(lambda: [job["state"] for job in jobs("endless")] == ["cancelled"], 5), f"Ctrl-C left {jobs('endless')}")
    status, printed = snakemake(PROJECT, cluster, "unfinished", "--dry-run")
verdict("Nothing to be done" not in printed, "a cancelled rule's output must not pass for finished")
