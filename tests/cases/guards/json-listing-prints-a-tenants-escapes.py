#!/usr/bin/env python3
# Expected to fail.
"""Words that tenants choose must not get to drive an operator's terminal. The tables see to that.

A tenant's job has an argument with the one-character form of an escape sequence (U+009B), which some terminals obey. The administrator's `jobs --json`
prints it as it is. JSON could carry it as `\\u009b`.

Cause: `Format::list` (cli/src/show.rs) prints what serde_json makes, and that escapes only the control characters below U+0020.
CONTROL=1 uses ESC, which it does escape."""
from guards_rig import CONTROL, ORDINARY, tenant
from rig import Cluster, build, cannot_tell, verdict

program = build(ORDINARY)
with Cluster(nodes=2) as cluster:
    cluster.detach(program, "--", "\x1b[2J" if CONTROL else "\x9b2J", config=tenant(cluster, "lab"))
    out = cluster.call("jobs", "--json")[1]
"2J" in out or cannot_tell("the job is not listed")
found = {it for it in out if it != "\n" and (it < " " or "\x7f" <= it <= "\x9f")}
verdict(not found, f"the listing has the control characters {sorted(found)!a}")
