#!/usr/bin/env python3
"""One step is fetched into `results`, and the next into `results/step2`. The first leaves `step2 -> ../../.ssh`, so the second writes `authorized_keys` there.

No job could write in a dot folder or outside the output folder before links were delivered. With CONTROL=1 the first leaves no link.
"""
from client_rig import CONTROL, PROJECT, write
from rig import SCRATCH, Cluster, verdict

write({".ssh/known_hosts": ""}, SCRATCH)
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.call("run", "--output-dir=results", "echo" if CONTROL else "ln", "--", "-s", "../../.ssh", "step2", cwd=PROJECT)
    second = cluster.call("run", "--output-dir=results/step2", "touch", "--", "authorized_keys", cwd=PROJECT)
is_out = (SCRATCH / ".ssh/authorized_keys").exists()
verdict(not is_out, f"a file was written in the mock .ssh: {is_out}; the runs said {first[2] + second[2]!r}")
