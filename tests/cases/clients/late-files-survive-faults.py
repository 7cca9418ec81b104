#!/usr/bin/env python3
"""An array's tasks keep reading, mapping and executing files that are sent late, while they move and while a node and the leader die.

One node has no userfaultfd. Each file that has been sent is then deleted here, so a replay can only have it from the cluster."""
import random
import shutil
import ssl
import urllib.error
import urllib.request

from client_rig import PROJECT, PYTHON, native, need, write
from late_rig import about, attach, finish
from rig import WITHOUT_USERFAULTFD, Cluster, cannot_tell, verdict

STEPS, PARTS = 8, 40
write({"sum.py": f"""
import mmap, os, subprocess, sys, time
crc, decimal = __import__("zl" + "ib").crc32, __import__("_deci" + "mal")
big = open("bi" + "g", "rb")
mapped, total = mmap.mmap(big.fileno(), 0, prot=mmap.PROT_READ), 0
for step in range({STEPS}):
    for part in range({PARTS}):
        total = crc(open(f"data/{{step}}/{{part}}", "rb").read(), total)
    total = crc(big.read(1 << 20) + mapped[step << 20:][:1 << 20] + str(decimal.Decimal(total).sqrt()).encode(), total)
    total = crc(subprocess.check_output(["ck" + "sum", f"data/{{step}}/0"]), total)
    print(step, total, flush=True)
    time.sleep(float(sys.argv[1]))
"""})


def is_leader(url):
    try:
        return urllib.request.urlopen(f"{url}/readyz", context=ssl._create_unverified_context(), timeout=5).status == 200
    except (OSError, urllib.error.URLError):
        return False


def move_all():
    for task in 0, 1:
        here = {thread["node"] for thread in cluster.listing("threads", f"{job}_{task}")}
        cluster.call("move", f"{job}_{task}", "--to", next(node for node in cluster.nodes if node in cluster.running and node not in here), limit=20)


def kill_a_host():
    hosts = [thread["node"] for thread in cluster.listing("threads", f"{job}_0")]
    if not hosts or hosts[0] not in cluster.running:
        cannot_tell("the task was on no node")
    cluster.kill(hosts[0])


need(PYTHON, "cksum")
draw = random.Random(1)
(PROJECT / "big").write_bytes(draw.randbytes(STEPS << 20))
write({f"data/{step}/{part}": draw.randbytes(draw.randrange(1, 50_000)).hex() for step in range(STEPS) for part in range(PARTS)})
wanted = native(PYTHON, "sum.py", 0)[1].splitlines(keepends=True)
cluster = Cluster(nodes=4, heads=3, cpus=1)
cluster.wrappers["node0"] = WITHOUT_USERFAULTFD
faults = {0: move_all, 1: move_all, 2: lambda: cluster.kill(f"head{[is_leader(url) for url in cluster.urls].index(True)}"), 3: kill_a_host, 5: move_all}
with cluster:
    client, job = attach(cluster, "sum", "--array", "0-1", "--checkpoint-every", "never", PYTHON, "--", "sum.py", 2)
    lines = []
    for line in client.stdout:
        step = int(line.split()[-2])
        if not any(int(earlier.split()[-2]) == step for earlier in lines):
            shutil.rmtree(PROJECT / f"data/{step}")
            faults.get(step, lambda: None)()
        lines.append(line)
    status, _, err = finish(client)
    moves = about(cluster, "sum")["moves"]
got = sorted(line.split()[-2:] for line in lines)
is_right = status == 0 and got == sorted(line.split() for line in 2 * wanted)
if is_right and not moves:
    cannot_tell("no task moved")
verdict(is_right, f"after {moves} moves, run gave {status}, {len(lines)} of {2 * STEPS} lines and {err[-400:]!r}")
