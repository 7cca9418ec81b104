"""P4 beside a difficult neighbour, on an idle machine of four cores: rivals.py BINARY FOLDER PORT [CASE]...

Two nodes have one CPU each. A tenant that only spins is due 1.6 of them, and its rival 0.4.
"""
import subprocess, sys, threading, time
from pathlib import Path

import share
from audit import HERE, build, wait_until_up
from cluster import Cluster
from record import Client

BINARY, FOLDER, PORT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), int(sys.argv[3])
PROBE, MOVER, SECONDS, CROWD = build("probe", FOLDER), build("mover", FOLDER), 75, 2000


def lockstep():
    """Its threads wait for one another many thousand times a second, and may spin meanwhile."""
    return rival.call("run", "-d", "-n", 4, PROBE, "--", "lockstep", 300)[1].strip(), []


def start(manner, wait_s, crowd_sleeps_s=1000):
    job = rival.call("run", "-d", "-n", 2 + CROWD, "--checkpoint-every", "never", MOVER, "--", manner, crowd_sleeps_s)[1].strip()
    time.sleep(6)
    for rank, node in enumerate(cluster.nodes):
        rival.call("move", job, "--to", node, "--rank", rank)
    time.sleep(wait_s - 6)
    return job


def move(job, node, ranks):
    subprocess.run([BINARY, "move", job, "--to", node, *(f"--rank={rank}" for rank in ranks)], env=rival.env, capture_output=True)


def repeat(work, copies):
    def loop(nth):
        while not done.is_set():
            work(nth)

    threads = [threading.Thread(target=loop, args=[nth]) for nth in range(copies)]
    for thread in threads:
        thread.start()
    time.sleep(5)
    return threads


def mover(manner, shuttles=4, wait_s=6):
    """It has its sleeping threads moved to and fro, with its own token, as fast as they will go."""
    job = start(manner, wait_s)
    return job, repeat(lambda nth: [move(job, node, range(2 + nth, 2 + CROWD, shuttles)) for node in cluster.nodes], shuttles)


def stirrer():
    """A hostile one keeps heaping its busy threads up, in the hope that the planner will spread them."""
    job, steps = start("hostile", 14, crowd_sleeps_s=11), [("node0", CROWD), ("node1", CROWD // 2), ("node1", CROWD)]
    return job, repeat(lambda _: [(move(job, node, range(2, 2 + count)), time.sleep(1)) for node, count in steps], 1)


CASES = {"lockstep": lockstep, "honest_mover": lambda: mover("honest"), "eager_mover": lambda: mover("honest", 16, 14),
         "hostile_mover": lambda: mover("hostile"), "hostile_then_mover": lambda: mover("hostile", 16, 14),
         "hostile_at_rest": lambda: mover("hostile", 0), "stirrer": stirrer}
failures = []
for name in sys.argv[4:] or CASES:
    print("==", name, flush=True)
    with Cluster(BINARY, FOLDER / name, PORT, nodes=2, heads=1, cpus=1) as cluster:
        client, done, samples = Client(BINARY, cluster.config, cluster.folder / "record"), threading.Event(), cluster.folder / "samples"
        wait_until_up(client, 2)
        client.call("tenant", "add", "plain", "--weight", 4)
        client.call("tenant", "add", "rival", "--weight", 1)
        (cluster.folder / "rival.toml").write_text(client.call("tenant", "token", "rival", "--config")[1])
        rival = Client(BINARY, cluster.folder / "rival.toml", client.folder)
        sampler = subprocess.Popen([sys.executable, HERE / "share.py", "sample"], stdout=open(samples, "w"))
        plain = client.call("run", "-d", "--tenant", "plain", "-n", 8, PROBE, "--", "spin")[1].strip()
        job, threads = CASES[name]()
        client.note(came=plain, weight=4, threads=8)
        client.note(came=job, weight=1, threads=2)
        time.sleep(SECONDS)
        print([(j["state"], f"{j['moves']} moves") for j in client.listing("jobs")], len(client.listing("decisions")), "orders")
        done.set()
        for each in (plain, job):
            client.note(gone=each)
            client.call("cancel", each)
        for thread in threads:
            thread.join()
        sampler.kill()
    if share.check(client.folder, 2, 2, samples):
        failures.append(name)
sys.exit("\n".join(failures) or None)
