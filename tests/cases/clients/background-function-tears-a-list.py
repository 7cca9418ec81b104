#!/usr/bin/env python3
"""`cat list | while read x; do work "$x" & done`, where `work` is a function that calls `run`, loses and tears lines of a list of over 1 MiB.

bash ignores SIGINT only in `command &`, and not in `function &`, `( ... ) &`, `a && b &` or `timeout N command &`. So `run` takes itself for the
foreground, and drains the pipe under the loop. Here it is made certain: the loop goes on once `run` has emptied the pipe, or has ended.
With CONTROL=1 `run` is started by a bare `&`.
"""
from client_rig import CONTROL, PROJECT, shell, write
from rig import Cluster, verdict

lines = [f"sample-{nth:06}-{'x' * 90}" for nth in range(12000)]
write({"list": "\n".join(lines) + "\n"})
script = """work() { tidewater run echo -- "$1"; echo "done: $?"; }
{ cat list; printf car; touch written; until [ -e reading ]; do sleep 0.05; done; echo ol; } | {
    read -r x; echo "$x" > seen
    %s "$x" &
    first=$!
    while [ -e /proc/$first ] && { [ ! -e written ] || read -t 0; }; do sleep 0.05; done
    # The shell and `run` now race for the next bytes. This lets the shell win.
    run=$(cat /proc/$first/task/$first/children); kill -STOP $run; sleep 0.2; touch reading
    cat >> seen
    kill -CONT $run; wait; } 2> /dev/null"""
with Cluster(nodes=2, cpus=1) as cluster:
    for way in ["tidewater run echo --"] if CONTROL else ["work", "true && tidewater run echo --", "timeout 100 tidewater run echo --"]:
        status, out, err = shell(cluster, "rm -f written reading; " + script % way)
        seen = (PROJECT / "seen").read_text().split()
        if seen != [*lines, "carol"]:
            verdict(False, f"with `{way}` the script read {len(seen)} of {len(lines) + 1} lines, the last being {seen[-1][:13]!r}, and gave {status}")
verdict(True, "the script read every line")
