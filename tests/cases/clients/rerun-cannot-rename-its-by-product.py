#!/usr/bin/env python3
"""A rule's tool backs up its undeclared log before it writes a new one, as GROMACS does. The rule must work when it is run again.

With CONTROL=1 the user removes the log in between."""
from client_rig import CONTROL, PROJECT, snakemake, write
from rig import Cluster, cannot_tell, verdict

write({"tool.sh": "set -e\n[ ! -e md.log ] || $1 md.log md.log.1\necho steps > md.log\necho energy\n", "Snakefile": """
rule simulate:
    input: "tool.sh"
    output: "out"
    shell: "bash {input} mv > {output}"
"""})
with Cluster(nodes=2, cpus=1) as cluster:
    status, err = snakemake(PROJECT, cluster)
    if status:
        cannot_tell(f"the first run failed: {err[-500:]}")
    if CONTROL:
        (PROJECT / "md.log").unlink()
    status, err = snakemake(PROJECT, cluster, "--forceall")
verdict(status == 0, f"the second run gave {status} and {[it for it in err.splitlines() if 'tidewater:' in it][:2]}")
