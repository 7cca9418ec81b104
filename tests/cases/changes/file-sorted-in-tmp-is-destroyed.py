#!/usr/bin/env python3
"""A script moves its user's files to /tmp, rewrites them there in several ways, and fails. Each only copy must be saved.
One that it moves back, or removes, must not be."""
from change_rig import WORK, texts, write
from rig import SCRATCH, Cluster, missed, verdict

LEFT = {
    "sorted": "mv $f $t; sort -o $t $t",
    "edited": "mv $f $t; sed -i s/only/ONLY/ $t; sed -i s/copy/COPY/ $t",
    "backed": "mv $f $t; mv $t $t~; sort $t~ > $t; rm $t~",
    "onward": "mv $f $t; sed -i s/only/ONLY/ $t; mv $t $t.2",
    "before": "sed -i s/only/ONLY/ $f; mv $f $t",
    "linked": "ln $f $t; rm $f; sort -o $t $t",
    "folder/inner": "mv folder $d; sort -o $t $t",
}
GONE = {"back": "mv $f $t; sed -i s/only/ONLY/ $t; mv $t $f", "removed": "mv $f $t; sort -o $t $t; rm $t"}
write({name: f"only copy {name}\n" for name in LEFT | GONE})
steps = "".join(f"f={name}; t=$d/$f; {step}\n" for name, step in (LEFT | GONE).items())
with Cluster(nodes=2, cpus=1) as cluster:
    tools = [f"--with={it}" for it in ("mkdir", "mv", "ln", "rm", "sort", "sed")]
    status, _, err = cluster.call("run", *tools, "sh", "--", "-ec", f"d=/tmp/{SCRATCH.name}-d; mkdir $d\n{steps}exit 3", cwd=WORK, limit=120)
status == 3 or missed(f"the script gave {status} and {err!r}")
found = sorted(texts().values())
verdict(found == sorted(["ONLY copy back\n", *(f"only copy {name}\n" for name in LEFT)]), f"run said {err!r}, and left {found}")
