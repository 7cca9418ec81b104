"""Faults in the instant at which jobs end, and just after: endings.py BINARY FOLDER PORT SECONDS SEED"""
import collections, random, signal, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
from audit import build, wait_until_up
from cluster import Cluster
from record import Client

BINARY, FOLDER = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
PORT, SECONDS, SEED = map(int, sys.argv[3:])
ENDING, rng = build("ending", FOLDER), random.Random(SEED)


def follow(job):
    deadline = time.time() + 90
    for attempt in range(1000):
        left = deadline - time.time()
        if left < 0 or client.call("logs", "-f", job, into=f"{job}.seen{attempt}", limit=left)[0] not in (125, None):
            return client.call("wait", job, limit=max(0.1, deadline - time.time()))[0]
        time.sleep(0.5)


def strike(kind):
    everyone = list(cluster.commands)
    names = {"crash all": everyone, "crash heads": [n for n in everyone if n.startswith("head")],
             "crash some": rng.sample(everyone, 3)}.get(kind) or rng.sample(cluster.nodes, rng.choice([1, 1, 2, 4]))
    if kind == "empty disk":
        names = names[:1]
    client.note(fault=kind, members=names)
    if kind == "kill workers":
        cluster.signal(signal.SIGKILL, [pid for name in names for pid in cluster.family(name)[1:]])
    elif kind == "pause":
        pids = [pid for name in names for pid in cluster.family(name)]
        cluster.signal(signal.SIGSTOP, pids)
        time.sleep(rng.choice([1, 4.5]))
        cluster.signal(signal.SIGCONT, pids)
    else:
        cluster.kill(*names)
        if kind == "empty disk":
            cluster.wipe(names[0])
        cluster.start(*names)


with Cluster(BINARY, FOLDER / "cluster", PORT) as cluster, ThreadPoolExecutor(8) as pool:
    client, jobs, late, end = Client(BINARY, cluster.config, FOLDER / "record"), [], [], time.time() + SECONDS
    while time.time() < end:
        wait_until_up(client, 4)
        at = time.time() + 2
        # The jobs end 40 ms apart, so that one fault meets each at another step.
        batch = [client.call("run", "--detach", "-n", 6, ENDING, "--", int(at * 1000) + 40 * i, rng.choice([0, 30, 600]))[1].strip()
                 for i in range(6)]
        batch = [job for job in batch if job]
        followers = [pool.submit(follow, job) for job in batch]
        for job in batch:
            pool.submit(client.call, "move", job, "--to", rng.choice(cluster.nodes), "--rank", rng.randrange(6), limit=5)
        time.sleep(max(0, at + rng.uniform(0, 0.25) - time.time()))
        strike(rng.choice(["crash nodes"] * 4 + ["kill workers"] * 2 + ["empty disk"] * 2 + ["pause", "crash all", "crash heads", "crash some"]))
        late += [job for job, follower in zip(batch, followers) if follower.result() != 0]
        if rng.random() < 0.2:
            strike("crash all")
        jobs += batch
    wait_until_up(client, 4)
    for job in jobs:
        client.call("wait", job, limit=5)
        client.call("logs", job, into=f"{job}.log")
        client.call("fetch", job, "--output-dir", client.folder / f"{job}.files")
    client.listing("jobs")
    client.listing("tenant", "list")

(events, files), counts = check.load(client.folder), collections.Counter()
faults = list(check.check(events, files, counts)) + [f"finish: job {job} had not succeeded after 90 s" for job in late]
for job in jobs:
    if max((seen for name, seen in files.items() if name.startswith(f"{job}.seen")), key=len) != files[f"{job}.log"]:
        faults.append(f"output: job {job} was called finished before all of it was shown")
    for rank in range(6):
        if files.get(f"{job}.files/bulk-{rank}") != files.get(f"{job}.files/end-{rank}", "") * (50000 if rank == 1 else 500):
            faults.append(f"durable: job {job}'s large file of rank {rank} is not whole")
print(dict(sorted(counts.items())))
print("\n".join(faults) or "no violation")
sys.exit(bool(faults))
