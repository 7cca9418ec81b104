#!/usr/bin/env python3
"""A pipe that `run` inherits reaches a job that reads it, and is otherwise left to the script, however long or slow it is."""
import os

from client_rig import native
from rig import BIN, Cluster, verdict

SCRIPTS = {
    "seq 3 | { RUN bash -- -c 'echo head; read a; echo $a'; :; }": "head\n1\n",
    "seq 500000 | { read first; RUN wc -- -l; :; }": "499999\n",
    "seq 500000 | { read first; sleep 1 < /dev/null & RUN wc -- -l | cat | cat; echo $(timeout 100 RUN wc -- -l); }": "499999\n" * 2,
    "seq 500000 | { read first; RUN echo -- $first; wc -l; }": "1\n499999\n",
    "{ seq 2; sleep 2; echo 3; } | while read s; do RUN echo -- $s; done": "1\n2\n3\n",
    "{ echo 1; sleep 1; } | { RUN bash -- -c 'echo head; read a; echo $a'; :; }": "head\n1\n",
    """python3 -c 'import socket, subprocess, sys; a, b = socket.socketpair(); a.send(b"1"); a.send(b"2"); a.close(); subprocess.run(sys.argv[1:], stdin=b)' bash -c "RUN cat; cat" """: "1212",
}
with Cluster(nodes=2) as cluster:
    os.environ["TIDEWATER_CONFIG"] = str(cluster.config)
    got = {script: native("bash", "-ec", script.replace("RUN", f"'{BIN}' run")) for script in SCRIPTS}
wrong = {script: it for script, it in got.items() if it != (0, SCRIPTS[script])}
verdict(not wrong, f"these went wrong: {wrong}")
