#!/usr/bin/env python3
"""Rank 0 links to rank 1's result, and to files that are yet to be made. Those links must arrive.

So must those to files that the job could read. No link may arrive that leads out of the folder, or to a dot file that the user may yet make.
"""
from client_rig import PROJECT, text_of, write
from rig import SCRATCH, Cluster, verdict

SCRIPT = """echo $TIDEWATER_RANK > part$TIDEWATER_RANK; [ $TIDEWATER_RANK = 0 ] || exit 0
mkdir out; ln -s ../part1 out/best; ln -s step2/model out/next; ln -s later soon
ln -s notes a; ln -s .env b; ln -s ../keys out/c; ln -s away/none d; ln -s ../none e; ln -s own/x f; ln -s a g; ln -s stale h"""
write({"notes": "", "own/x": ""})
(PROJECT / "away").symlink_to(SCRATCH)
(PROJECT / "stale").symlink_to(SCRATCH / "none")
with Cluster(nodes=2, cpus=1) as cluster:
    status, _, err = cluster.call("run", "-n2", "--with=ln", "--with=mkdir", "bash", "--", "-ec", SCRIPT, cwd=PROJECT)
links = sorted(it.name for folder in (PROJECT, PROJECT / "out") for it in folder.iterdir() if it.is_symlink())
verdict((status, text_of(PROJECT / "out/best"), links) == (0, "1\n", ["a", "away", "best", "c", "f", "g", "h", "next", "soon", "stale"]), f"run gave {status}, left the links {links}, and said {err!r}")
