#!/usr/bin/env python3
"""`run` gets SIGTERM while it copies its standard input. The copy must not stay in TMPDIR."""
from client_rig import PROJECT, shell
from rig import Cluster, verdict

with Cluster(nodes=2, cpus=1) as cluster:
    shell(cluster, """mkdir tmp; mkfifo rows; exec 3<> rows; echo row >&3; TMPDIR=$PWD/tmp tidewater run --stdin rows cat &
        while read -t 0 -u 3; do sleep 0.05; done; kill $!; wait""")
left = [path.name for path in (PROJECT / "tmp").rglob("*")]
verdict(not left, f"run left {left}")
