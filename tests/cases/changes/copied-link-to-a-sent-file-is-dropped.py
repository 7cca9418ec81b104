#!/usr/bin/env python3
"""An input folder has a link to data elsewhere, which is sent with it. The job's copy of that folder arrives with the link."""
import os

from rig import SCRATCH, Cluster, missed, verdict

work, data = SCRATCH / "work", SCRATCH / "genome.fa"
(work / "template").mkdir(parents=True)
data.write_text("ACGT\n")
(work / "template/genome.fa").symlink_to(data)
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--input=template", "--with=cp", "--with=cat", "sh", "--", "-c", "cp -r template run && cat run/*", cwd=work)
out == "ACGT\n" or missed(f"the job gave {status} and {err!r}")
verdict((work / "run/genome.fa").exists(), f"run gave {status} and {err!r}, and the copy has {os.listdir(work / 'run')}")
