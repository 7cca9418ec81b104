#!/usr/bin/env python3
"""Words that tenants choose must not get to drive an operator's terminal.

A tenant's job has an argument with the one-character form of an escape sequence (U+009B), which some terminals obey. The administrator's
`jobs --json` must spell it out. CONTROL=1 uses ESC."""
from guards_rig import CONTROL, ORDINARY, tenant
from rig import Cluster, build, cannot_tell, verdict

program = build(ORDINARY)
with Cluster(nodes=2) as cluster:
    cluster.detach(program, "--", "\x1b[2J" if CONTROL else "\x9b2J", config=tenant(cluster, "lab"))
    out = cluster.call("jobs", "--json")[1]
"2J" in out or cannot_tell("the job is not listed")
found = {it for it in out if it != "\n" and (it < " " or "\x7f" <= it <= "\x9f")}
verdict(not found, f"the listing has the control characters {sorted(found)!a}")
