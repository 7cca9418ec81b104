#!/usr/bin/env python3
"""A job reads a large file of the job before it, in a folder that is listed late, and again after a move and the loss of its node.

The earlier job cannot be removed meanwhile. A file that two tasks wrote fails the job that reads it, and no other."""
import os
import subprocess

from change_rig import WORK, write
from rig import BIN, Cluster, cannot_tell, verdict

write({"small/a": "", "small/b": ""} | {f"big/{nth}": "" for nth in range(3000)})
MAKE = "yes 0123456789 | head -c 40000000"
wanted = subprocess.check_output(["bash", "-c", f"{MAKE} | cksum"], text=True)
with Cluster(nodes=3, cpus=1) as cluster:
    first = cluster.detach("--with=yes", "--with=head", "--with=rm", "bash", "--", "-c", f"{MAKE} > big/new; rm big/7", cwd=WORK)
    script = "exec 3< big/new; cksum < big/new; sleep 8; cksum <&3; [ ! -e big/7 ]; [ -e big/8 ]"
    run = subprocess.Popen([BIN, "run", "--after", first, "bash", "--", "-ec", script], cwd=WORK, text=True,
                           stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)})
    out = run.stdout.readline()
    second = next(it["id"] for it in cluster.listing("jobs") if it["id"] != first)
    cluster.call("suspend", second)
    if cluster.listing("jobs", second)[0]["ended_at"]:
        cannot_tell(f"the job ended early, with {out!r}") if out == wanted else verdict(False, f"the job read {out!r}")
    removed = cluster.call("rm", first)
    cluster.call("resume", second)
    cluster.call("move", second, "--to", cluster.nodes[0])
    cluster.kill(cluster.nodes[0])
    out += run.stdout.read()
    if (run.wait(), out) != (0, 2 * wanted) or "may yet read" not in removed[2] or not (WORK / "big/new").exists():
        verdict(False, f"run gave {run.returncode} and {out!r}, and rm gave {removed}")

    remover = cluster.detach("rm", "--", "small/a", cwd=WORK)
    if (listed := cluster.call("run", "--after", remover, "ls", "--", "small", cwd=WORK))[:2] != (0, "b\n"):
        verdict(False, f"after a job that only removed a file, ls gave {listed}")

    array = cluster.detach("--array=0-1", "bash", "--", "-c", "echo $TIDEWATER_INDEX > shared; echo own > own.$TIDEWATER_INDEX", cwd=WORK)
    reader, other = (cluster.detach("--after", array, "cat", "--", name, cwd=WORK) for name in ["shared", "own.1"])
    found = cluster.call("wait", reader), cluster.call("wait", other)[0], cluster.call("logs", other)[1]
verdict(found[0][0] == 125 and "several" in found[0][2] and found[1:] == (0, "own\n"), f"the readers gave {found}")
