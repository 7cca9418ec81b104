#!/usr/bin/env python3
"""A script that was written for Slurm, with no execute bit and a Latin-1 comment, must get what its #SBATCH lines ask for."""
from rig import SCRATCH, Cluster, verdict

with Cluster(nodes=2, cpus=2) as cluster:
    first = cluster.detach("sleep", "--", 1)
    (SCRATCH / "align.sbatch").write_bytes(f"""#!/bin/bash
# Gr\xfc\xdfe
#SBATCH --job-name=align -p long
#SBATCH -c 2   # cores
#SBATCH --mem=100M --time=1:00:00
#SBATCH --array=1-2
#SBATCH --dependency=afterok:{first}
#SBATCH --output=%j.out
set -eu
printf '%012x ' $SLURM_ARRAY_JOB_ID
srun echo $SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_COUNT $SLURM_CPUS_PER_TASK $SLURM_MEM_PER_NODE $SLURM_JOB_NAME $((SLURM_JOB_ID > 0))
""".encode("latin-1"))
    status, out, err = cluster.call("run", "align.sbatch", limit=120)
    before, job = cluster.listing("jobs")
    other = cluster.detach("--cpus", 1, "--array", 5, "--name", "other", "align.sbatch")
    again = cluster.call("logs", "-f", other, limit=120)[1]
if (status, sorted(out.splitlines())) != (0, [f"{job['id']} {task}/2 2 100 align 1" for task in (1, 2)]):
    verdict(False, f"status {status}, with {out!r} and {err!r}")
if (job["name"], job["cpus"], job["time_limit_s"]) != ("align", 2, 3600) or job["started_at"] < before["ended_at"] or job["peak_memory_bytes"] < 100 << 20:
    verdict(False, f"the job was {job}")
verdict("-p, --output" in err and again.endswith(" 5/1 1 100 other 1\n"), f"the notices were {err!r}, and with flags it printed {again!r}")
