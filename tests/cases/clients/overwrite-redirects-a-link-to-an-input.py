#!/usr/bin/env python3
"""A run starts from `latest/state`, records that in the link `two/start`, and points `latest` at `two`, with --overwrite.

`two/start` must show the state that it started from. With CONTROL=1 the input is given as `one/state`."""
from client_rig import CONTROL, PROJECT, text_of, write
from rig import Cluster, cannot_tell, verdict

write({"one/state": "old\n"})
(PROJECT / "latest").symlink_to("one")
given = PROJECT / ("one" if CONTROL else "latest") / "state"
script = f"mkdir two; ln -sr {given} two/start; echo new > two/state; ln -sfn two latest; cat two/start"
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = cluster.call("run", "--overwrite", f"--input={given}", "--with=mkdir", "--with=ln", "--with=cat", "bash", "--", "-c", script, cwd=PROJECT, limit=240)
if (status, out) != (0, "old\n"):
    cannot_tell(f"the job gave {status}, {out!r} and {err!r}")
seen = text_of(PROJECT / "two/start")
verdict(seen == out, f"two/start had {out!r} in the job and has {seen!r} here, and run said {err!r}")
