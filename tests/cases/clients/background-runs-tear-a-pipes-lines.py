#!/usr/bin/env python3
"""`producer | while read x; do tidewater run ... & done` runs jobs with torn names, or loses some, with status 0. No job reads its standard input.

The pipe has data and goes on, so `run` drains it in order to refill it, while the shell and other runs read it too. A producer that prints a line each
0.1 s gave `ssample2` and `ample11`. Here it is made certain: the loop goes on once `run` has emptied the pipe. With CONTROL=1 `run` gets `< /dev/null`.
"""
from client_rig import CONTROL, shell
from rig import Cluster, verdict

script = """{ printf 'ann\\nbob\\ncar'; until [ -e reading ]; do sleep 0.05; done; echo ol; until [ -e twice ]; do sleep 0.05; done; } | {
    while read -r x; do
        tidewater run echo -- "$x" %s &
        if [ -e reading ]; then kill -CONT $first; touch twice; wait; continue; fi
        first=$!
        while [ -e /proc/$first ] && read -t 0; do sleep 0.05; done
        # The shell and `run` now race for the next bytes. This lets the shell win.
        kill -STOP $first; sleep 0.2; touch reading
    done; wait; } 2> /dev/null""" % ("< /dev/null" if CONTROL else "")
with Cluster(nodes=2, cpus=1) as cluster:
    status, out, err = shell(cluster, script)
verdict(sorted(out.split()) == ["ann", "bob", "carol"], f"the loop over ann, bob and carol ran {out.split()}, gave {status} and said {err!r}")
