#!/usr/bin/env python3
"""A user runs somebody's program with `--output` set to a shared folder of their own, such as a home folder. It leaves `.bashrc` and `.ssh/authorized_keys`.

`fetch` gives such files a `_` in a folder of the user's own, "since other programs take such files as their owner's orders" (output_names.rs;
PROGRAMS.md, When a job ends; C7). Publishing should guard the folder as well. Instead it replaces both files, and the job has status 0.
With CONTROL=1 the files are fetched into the same folder, with `--overwrite`.
"""
# Expected to fail.
from rig import SCRATCH, Cluster, build, verdict
from tenants_rig import CONTROL, ORDINARY, tenant

NAMES = [".bashrc", ".ssh/authorized_keys"]
program, home = build(ORDINARY), SCRATCH / "home"
(home / ".ssh").mkdir(parents=True)
for name in NAMES:
    (home / name).write_text("the user's own\n")
with Cluster(nodes=2) as cluster:
    lab = tenant(cluster, "lab", "--stores", home.as_uri())
    where = ["--output-dir", home, "--overwrite"] if CONTROL else ["--output", home.as_uri()]
    status = cluster.call("run", *where, program, "--", *[word for name in NAMES for word in ("leave", name)], config=lab)[0]
replaced = [name for name in NAMES if (home / name).read_text() != "the user's own\n"]
verdict(status is not None and not replaced, f"the job ended with {status}, and replaced {replaced or 'nothing'}")
