#!/usr/bin/env python3
# Expected to fail.
"""A script moves its user's file to /tmp, sorts or edits it in place there, and fails. That only copy must be saved.

CONTROL=1 appends to it instead.
"""
import os

from rig import SCRATCH, Cluster, missed, verdict

CONTROL = bool(os.environ.get("CONTROL"))
work = SCRATCH / "work"
work.mkdir()
os.environ["XDG_STATE_HOME"] = str(SCRATCH / "state")
lost = {}
with Cluster(nodes=2, cpus=1) as cluster:
    for name, edit in {"sorted": "sort -o $t $t", "edited": "sed -i s/only/ONLY/ $t"}.items():
        (work / name).write_text(f"only copy {name}\n")
        script = f"t=/tmp/{SCRATCH.name}-{name}; mv {name} $t && {'echo more >> $t' if CONTROL else edit} && exit 3"
        status, _, err = cluster.call("run", "--with=mv", "--with=sort", "--with=sed", "sh", "--", "-c", script, cwd=work)
        status in (3, 125) or missed(f"the script gave {status} and {err!r}")
        if not any(f"copy {name}" in it.read_text() for it in work.rglob("*") if it.is_file()):
            lost[name] = err
verdict(not lost, f"these are nowhere: {lost}")
