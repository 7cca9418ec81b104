#!/usr/bin/env python3
"""`while read x; do tidewater run ... & done < list` skips or repeats lines, with status 0, though no job reads its standard input.

bash gives a background command the loop's file. `run` reads it to its end and seeks back, and the shell shares that offset. If it reads meanwhile, its
loop ends, or it gets a line again. That happens by chance with a list of 40 lines. Here the list has a long tail, and the shell reads as soon as its offset moves.
With CONTROL=1 `run` gets `< /dev/null`.
"""
from client_rig import CONTROL, PROJECT, shell
from rig import Cluster, verdict

with open(PROJECT / "list", "w") as file:
    file.write("a\nb\nc\nend\n")
    file.truncate(64 << 20)
script = """while read -r -n 9 x && [ "$x" != end ]; do
    read -r before < /proc/$$/fdinfo/3
    tidewater run echo -- "$x" %s &
    while [ -e /proc/$! ] && read -r now < /proc/$$/fdinfo/3 && [ "$now" = "$before" ]; do :; done
done < list 3<&0; wait""" % ("< /dev/null" if CONTROL else "")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = shell(cluster, script)
verdict(sorted(out.split()) == ["a", "b", "c"], f"the loop over a, b and c ran {out.split()}, gave {status} and said {err!r}")
