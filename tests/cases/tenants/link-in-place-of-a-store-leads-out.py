#!/usr/bin/env python3
"""An administrator lists `home/mallory/data` as a tenant's only store. The tenant's user, who owns `home/mallory`, then puts a link in the place of `data`.

No link leads out of a tenant's stores, and one that is absolute is never followed (I10; STORES.md, Who may use what).
Instead the nodes follow it, so the tenant reads and replaces whatever the nodes' user can. Here that is another tenant's file.
With CONTROL=1 the link lies inside `data`.
"""
# Expected to fail.
from rig import SCRATCH, Cluster, build, cannot_tell, verdict
from tenants_rig import CONTROL, ORDINARY, tenant

SECRET = "the other tenant's results\n"
program, data, theirs = build(ORDINARY), SCRATCH / "home/mallory/data", SCRATCH / "home/other/data"
data.mkdir(parents=True)
theirs.mkdir(parents=True, mode=0o700)
(data / "results").write_text("its own\n")
(theirs / "results").write_text(SECRET)
with Cluster(nodes=2) as cluster:
    mallory = tenant(cluster, "mallory", "--stores", data.as_uri())
    tenant(cluster, "other", "--stores", theirs.as_uri())
    if cluster.call("run", "--input", f"{data.as_uri()}/results", program, "--", "show", "results", config=mallory)[1] != "its own\n":
        cannot_tell("the tenant cannot read its own store")
    if not CONTROL:
        data.rename(data.with_name("old"))
    link = data / "link" if CONTROL else data
    link.symlink_to(theirs)
    read = cluster.call("run", "--input", f"{link.as_uri()}/results", program, "--", "show", "results", config=mallory, limit=20)[1]
    cluster.call("run", "--output", link.as_uri(), program, "--", "leave", "results", config=mallory, limit=20)
left = (theirs / "results").read_text()
verdict(read != SECRET and left == SECRET, f"the tenant read {read!r}, and the other tenant's file now holds {left!r}")
