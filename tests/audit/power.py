"""Cuts the power of heads and nodes under a recorded load, often just after a job was confirmed, and checks the record.

Each member's folder is ext4 on a loop device. Power fails by shutting that down without flushing, which loses all that was not synced.
It needs root. Usage: power.py BINARY FOLDER PORT SECONDS SEED HEADS
"""
import collections, fcntl, os, random, signal, struct, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

if "AUDIT_ENCLOSED" not in os.environ:
    os.execvpe("unshare", ["unshare", "--mount", sys.executable, "-B", *sys.argv], dict(os.environ, AUDIT_ENCLOSED="1"))

import check
from audit import build, wait_until_up
from cluster import Cluster
from record import Client, record

BINARY, FOLDER = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
PORT, SECONDS, SEED, HEADS = map(int, sys.argv[3:])
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)
SHAPES = [(4, 2048, 10, "60s"), (3, 4096, 0, "2s"), (3, 256, 0, "never")]


def mount(name):
    # These options keep ext4 from saving anything unasked.
    subprocess.run(["mount", "-o", "loop,commit=300,data=writeback,noauto_da_alloc", FOLDER / f"{name}.disk", cluster.folder / name], check=True)


def cut_power(names):
    client.note(fault="power", members=names)
    cluster.signal(signal.SIGSTOP, [pid for name in names for pid in cluster.family(name)])
    for name in names:
        folder = os.open(cluster.folder / name, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, NO_LOG_FLUSH)
        os.close(folder)
    cluster.kill(*names)
    for name in names:
        # Its children may still be dying.
        while subprocess.run(["umount", cluster.folder / name], stderr=subprocess.DEVNULL).returncode:
            time.sleep(0.1)
        mount(name)
    cluster.start(*names)


def inject(end):
    rng, members = random.Random(SEED), list(cluster.commands)
    heads = [name for name in members if name not in cluster.nodes]
    while time.time() < end:
        time.sleep(rng.uniform(1, 4))
        (FOLDER / "input").write_bytes(rng.randbytes(rng.choice([10, 300_000, 5_000_000])))
        status, job = client.call("run", "--detach", "-n", 2, "--input", FOLDER / "input", ledger, "--", 1, 256, 10)
        if status == 0:
            short_jobs.append(job.strip())
            if rng.random() < 0.5:
                client.call("wait", job.strip())
        names = rng.choice([members, members, heads, heads, rng.sample(members, 3)])
        cut_power(names)
        if rng.random() < 0.3:
            time.sleep(rng.uniform(0.2, 3))
            cut_power(names)
        client.call("nodes")


ledger, short_jobs = build("ledger", FOLDER), []
cluster = Cluster(BINARY, FOLDER / "cluster", PORT, 3, HEADS)
for name in cluster.commands:
    subprocess.run(["mkfs.ext4", "-q", FOLDER / f"{name}.disk", "3G"], check=True, stdout=subprocess.DEVNULL)
    (cluster.folder / name).mkdir()
    mount(name)
with cluster, ThreadPoolExecutor(1) as pool:
    client = Client(BINARY, cluster.config, FOLDER / "record")
    wait_until_up(client, 3)
    injector = pool.submit(inject, time.time() + SECONDS - 10)
    record(client, ledger, SECONDS, 30, 120, SEED, SHAPES, 1)
    injector.result()
    for job in short_jobs:
        client.call("wait", job)
        client.call("logs", job, into=f"{job}.log")
        client.call("fetch", job, "--output-dir", client.folder / f"{job}.files")
    client.listing("jobs")
    faults = [] if client.call("health", "--wait")[0] == 0 else ["health: something is lost or at risk"]

counts = collections.Counter()
faults += check.check(*check.load(client.folder), counts)
print(dict(sorted(counts.items())))
print("\n".join(faults) or "no violation")
sys.exit(bool(faults))
