"""Faults aimed at one mechanism, under load: storms.py BINARY FOLDER PORT SECONDS SEED CASE"""
import collections, itertools, os, random, signal, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
from audit import build, wait_until_up
from cluster import Cluster
from record import SHIFTS, Client

# Connections are cut only in a network namespace of this script's own, which needs root.
ENCLOSED = "AUDIT_ENCLOSED" in os.environ
if not ENCLOSED and subprocess.run("unshare --net nft add table ip t", shell=True, capture_output=True).returncode == 0:
    os.execvpe("unshare", ["unshare", "--net", sys.executable, "-B", *sys.argv], dict(os.environ, AUDIT_ENCLOSED="1"))
if ENCLOSED:
    subprocess.run("ip link set lo up && nft 'add table ip t; add chain ip t c { type filter hook output priority 0; }'", shell=True, check=True)
else:
    print("skipped: cut connections, which need root and nftables")

BINARY, FOLDER = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
PORT, SECONDS, SEED = map(int, sys.argv[3:6])
rng, PATIENCE_S = random.Random(SEED), 90
# Recovery, ranks, KiB of heap, steps between checkpoint() calls, and the runtime's own interval.
SHAPES = [("job", 5, 256, 30, "60s"), ("job", 4, 32768, 0, "1s"), ("job", 3, 256, 0, "never"), ("thread", 4, 32768, 60, "2s")]
jobs, cancelled, running, faults, recoveries = [], [], set(), [], {}


def submit(client, shape, seconds):
    recovery, ranks, heap, every, interval, *more = shape
    status, out = client.call("run", "--detach", "-n", ranks, *(["--recovery", recovery] if recovery else []), "--checkpoint-every", interval,
                              PROGRAM, "--", seconds, heap, every, *more)
    return out.strip() if status == 0 else time.sleep(1)


def follow(client, job):
    for attempt in itertools.count():
        left = end + PATIENCE_S - time.time()
        if left < 0 or client.call("logs", "-f", job, into=f"{job}.seen{attempt}", limit=left)[0] not in (125, None):
            return
        time.sleep(0.5)


def keep_running(shape):
    while time.time() < end:
        if job := submit(client, shape, random.randint(4, 15)):
            jobs.append(job)
            running.add(job)
            follow(client, job)
            running.discard(job)


def keep_moving(gap_s):
    while time.time() < end:
        time.sleep(gap_s)
        for job in list(running):
            client.call("move", job, "--to", random.choice(cluster.nodes), "--rank", random.randrange(3), limit=3)


def machines():
    return [cluster.nodes[i:i + PER_MACHINE] for i in range(0, 4, PER_MACHINE)] + [[f"head{i}", f"etcd{i}"] for i in range(3)]


def await_safety():
    status, out = client.call("health", "--wait", limit=PATIENCE_S)
    if status != 0:
        faults.append(f"health: status {status}: {client.call('health')[1]}")
    return status == 0


def strike(kind, names):
    client.note(fault=kind, members=names)
    if kind == "kill workers":
        cluster.signal(signal.SIGKILL, [pid for name in names for pid in cluster.family(name)[1:] if rng.random() < 0.7])
    elif kind.startswith("pause"):
        part = {"pause": slice(None), "pause node alone": slice(1), "pause workers": slice(1, None)}[kind]
        pids = [pid for name in names for pid in cluster.family(name)[part]]
        cluster.signal(signal.SIGSTOP, pids)
        time.sleep(rng.choice([1, 3.2, 5]))
        cluster.signal(signal.SIGCONT, pids)
    elif kind == "cut" and ENCLOSED:
        for name in names:
            port = cluster.commands[name][cluster.commands[name].index("--listen") + 1].split(":")[1]
            subprocess.run(["nft", f"add rule ip t c tcp {rng.choice('sd')}port {port} {rng.choice(['drop', 'reject with tcp reset'])}"], check=True)
        time.sleep(rng.choice([0.3, 2, 5]))
        subprocess.run(["nft", "flush chain ip t c"], check=True)
    elif kind != "cut":
        cluster.kill(*names)
        for name in names if kind == "empty disk" else []:
            cluster.wipe(name)
        cluster.start(*names)


def strike_nodes(first):
    kind = rng.choice(["kill workers"] * 4 + ["crash"] * 3 + ["cut"] * 2 + ["pause", "pause node alone", "pause workers"])
    strike(kind, list({first, rng.choice(cluster.nodes)}) if rng.random() < 0.3 else [first])


def blows_after_moves():
    """Each blow falls on a node that a whole job is landing on or has just landed on, with pages still unloaded."""
    while time.time() < end:
        time.sleep(rng.uniform(0.5, 3))
        to, loses_disk = rng.choice(cluster.nodes), rng.random() < 0.2 and await_safety()
        for job in rng.sample(list(running), min(2, len(running))):
            client.call("move", job, "--to", to, limit=rng.choice([0.05, 3]))
        if loses_disk:
            strike("empty disk", [rng.choice([to, rng.choice(cluster.nodes)])])
            await_safety()
        elif rng.random() < 0.15:
            strike("crash", rng.choice([list(cluster.commands), [to, "head0", "head1", "head2"]]))
        else:
            strike_nodes(rng.choice([to, to, rng.choice(cluster.nodes)]))


def flurry():
    """Workers die so often that most blows fall in a rollback, a replay or a job-wide checkpoint."""
    while time.time() < end:
        for _ in range(6):
            strike("kill workers", [rng.choice(cluster.nodes)])
            time.sleep(rng.choice([0.01, 0.05, 0.15, 0.4]))
        time.sleep(rng.uniform(0.5, 3))


def losses_as_fast_as_health_allows():
    """A machine loses its disk, or gets an old one back, in the instant in which `health` permits it."""
    while time.time() < end:
        for names in rng.sample(machines(), 7):
            if time.time() > end or not await_safety():
                return
            client.note(fault="lost disk", members=names)
            cluster.kill(*names)
            for name in names:
                if (cluster.folder / f"{name}.old").exists():
                    cluster.restore(name)
                else:
                    cluster.back_up(name)
                    cluster.wipe(name)
            cluster.start(*names)


def forgotten_nodes_return():
    """A node that is only paused or stopped is declared gone, and comes back with all that it had."""
    while time.time() < end and await_safety():
        time.sleep(rng.uniform(0, 2))
        name, is_paused = rng.choice(cluster.nodes), rng.random() < 0.5
        client.note(fault="forgotten", members=[name], paused=is_paused)
        pids = cluster.family(name)
        cluster.signal(signal.SIGSTOP, pids) if is_paused else cluster.kill(name)
        if not any(client.call("forget", name)[0] == 0 or time.sleep(0.2) for _ in range(300)):
            faults.append(f"forget: {name} is still refused after a minute")
        cluster.signal(signal.SIGCONT, pids) if is_paused else cluster.start(name)
        time.sleep(1)
        if cluster.running[name].poll() is not None:
            cluster.start(name)
        wait_until_up(client, 4)


def cancels_among_blows():
    """A cancelled job's files hold all that it wrote before its last checkpoint, and tell the story that was shown."""
    other = Client(BINARY, cluster.config, FOLDER / "cancelled")
    while time.time() < end and await_safety():
        batch = [job for shape in [("job", 3, 4096, 10, "60s"), ("thread", 3, 4096, 10, "60s")] * 2 if (job := submit(other, shape, 10**6))]
        cancelled.extend(batch)
        time.sleep(rng.uniform(1.5, 3))
        victim, kind = rng.choice(cluster.nodes), rng.choice(["empty disk", "heads", "all"] + ["nodes"] * 4)
        is_safe = kind == "empty disk" and await_safety()
        shown = {job: other.call("logs", job)[1] for job in batch}
        # The cancels are spread on both sides of the blow.
        cancels = [pool.submit(lambda job, delay: time.sleep(delay) or any(other.call("cancel", job)[0] == 0 for _ in range(5)),
                               job, rng.choice([0, 0.02, 0.04, 0.06, 1])) for job in batch]
        time.sleep(0.05)
        if is_safe:
            strike(kind, [victim])
        elif kind == "nodes":
            strike_nodes(victim)
        else:
            strike("crash", [name for name in cluster.commands if kind == "all" or name.startswith("head")])
        for job, cancel in zip(batch, cancels):
            folder = other.folder / job
            statuses = cancel.result(), other.call("wait", job)[0], other.call("fetch", job, "--output-dir", folder)[0]
            log = other.call("logs", job)[1]
            if statuses != (True, 130, 0) or not log.startswith(shown[job]):
                faults.append(f"cancel: job {job} gave {statuses}, or lost output that was shown")
            for rank in range(3):
                printed = "".join(line for line in log.splitlines(True) if line.startswith(f"{rank} "))
                path = folder / f"lines-{rank}"
                file, saved = path.read_text() if path.exists() else "", printed[:printed.rfind("\n", 0, printed.rfind(" C ") + 1) + 1]
                if not file.startswith(saved) or not (file.startswith(printed) or printed.startswith(file)):
                    faults.append(f"cancel: job {job}'s file of rank {rank} has {len(file)} bytes; {len(saved)} were saved and {len(printed)} printed")
                counts["cancelled ranks with checkpoints"] += bool(saved)


def await_change():
    """Returns when some job has just changed its kind of recovery, since others of its age are then about to."""
    for _ in range(100):
        now = {job["id"]: job["recovery"] for job in client.listing("jobs") if job["ended_at"] is None}
        changes = [kind for job, kind in now.items() if recoveries.get(job, kind) != kind]
        recoveries.update(now)
        counts.update(f"changes to {kind}" for kind in changes)
        if changes or time.time() > end:
            return
        time.sleep(0.03)


def blows_among_changes():
    """Blows fall while jobs change their kind of recovery, and while short children are joined."""
    while time.time() < end:
        for _ in range(rng.randint(1, 3)):
            await_change()
        kind = rng.choice(["nodes"] * 4 + ["workers"] * 4 + ["heads", "all", "empty disk"])
        if kind == "nodes":
            strike_nodes(rng.choice(cluster.nodes))
        elif kind == "workers":
            strike("kill workers", [rng.choice(cluster.nodes)])
        elif kind != "empty disk":
            strike("crash", [name for name in cluster.commands if kind == "all" or name.startswith("head")])
        elif await_safety():
            strike(kind, rng.choice(machines()[:-3]))
            await_safety()


def neighbours_on_one_machine():
    """The same on machines of two nodes, whose workers pass mail through memory."""
    blows_among_changes()


def blows_among_collectives():
    """Ranks of MPI move between machines of two nodes, so the routes of their collectives keep changing."""
    while time.time() < end:
        time.sleep(rng.uniform(1, 5))
        strike_nodes(rng.choice(cluster.nodes))


def swapped_addresses():
    """Two nodes restart, each at the address that the other had."""
    while time.time() < end:
        time.sleep(rng.uniform(2, 6))
        names = rng.sample(cluster.nodes, 2)
        one, other = (cluster.commands[name] for name in names)
        at = one.index("--listen") + 1
        one[at], other[at] = other[at], one[at]
        strike("crash", names)


def logged(node, words):
    return (cluster.folder / f"{node}.log").read_text().count(words)


def logs_within(seconds, node, words, before):
    is_seen = any(logged(node, words) > before or time.sleep(0.01) for _ in range(100 * seconds))
    counts[words] += is_seen
    return is_seen


def blows_after_thefts():
    """A node is drained while a receiver stalls. A blow falls as soon as another receiver has taken one of its threads."""
    words = "its destination is slow"
    while time.time() < end:
        source, slow = rng.sample(cluster.nodes, 2)
        for job in list(running):
            client.call("move", job, "--to", source, limit=5)
        before, pids = logged(source, words), cluster.family(slow)
        cluster.signal(signal.SIGSTOP, pids)
        drain = pool.submit(client.call, "drain", source, limit=3)
        is_stolen = logs_within(2, source, words, before)
        cluster.signal(signal.SIGCONT, pids)
        if is_stolen:
            strike_nodes(rng.choice([source, *cluster.nodes]))
        drain.result()
        any(client.call("undrain", source)[0] == 0 for _ in range(5))
        wait_until_up(client, 4)


def blows_after_parking():
    """Hot threads must make room on the one large node. A blow falls while their pages are on its disk."""
    other, brim = Client(BINARY, cluster.config, FOLDER / "cancelled"), build("brim", FOLDER)
    while time.time() < end:
        for job in list(running):
            client.call("move", job, "--to", "node0", limit=10)
        before = logged("node0", "parked")
        large = other.call("run", "--detach", "--checkpoint-every", "never", brim, "--", 0, 480)[1].strip()
        cancelled.append(large)
        if logs_within(3, "node0", "parked", before):
            time.sleep(rng.choice([0, 0.1, 0.5]))
            strike_nodes(rng.choice(["node0", *cluster.nodes]))
        other.call("cancel", large)
        other.call("wait", large)


def quota_after_early_joins():
    """A thread that has joined all its children gets its whole quota and no more, whatever crashes."""
    quota, other = 100, Client(BINARY, cluster.config, FOLDER / "cancelled")
    other.call("tenant", "set", "default", "--max-threads", quota)
    job = other.call("run", "--detach", PROGRAM, "--", SECONDS, quota)[1].strip()
    cancelled.append(job)
    while time.time() < end:
        time.sleep(rng.uniform(0.5, 2))
        strike(rng.choice(["kill workers"] * 3 + ["crash"]), [rng.choice(cluster.nodes)])
    status, got = other.call("wait", job)[0], collections.Counter(other.call("logs", job)[1].split())
    counts["rounds to the quota"] = sum(got.values())
    if status != 0 or set(got) != {str(quota - 1)}:
        faults.append(f"quota: status {status}; with room for {quota - 1} children, how many it got and how often: {dict(got)}")


# These cases have a program and shapes of their own, and `run` leaves them out. Their jobs are left to settle between moves.
UNTOLD = [(None, *shape) for shape in SHIFTS]
OWN_LOADS = {
    blows_among_changes: ("shift", UNTOLD), neighbours_on_one_machine: ("shift", UNTOLD), swapped_addresses: ("shift", UNTOLD),
    blows_among_collectives: ("tally", [(None, 7, 0, 0, "2s"), (None, 12, 0, 0, "never"), ("thread", 6, 0, 0, "3s")]),
    blows_after_thefts: ("shift", [(None, 48, 1024, 0, "never", 0, 0, 0)]),
    blows_after_parking: ("shift", [(None, 2, 65536, 0, "never", 0, 0, 1)]), quota_after_early_joins: ("brim", [])}
for case in (blows_after_moves, flurry, losses_as_fast_as_health_allows, forgotten_nodes_return, cancels_among_blows):
    if case.__name__ == sys.argv[6]:
        break
else:
    case = globals()[sys.argv[6]]
program, shapes, gap_s = (*OWN_LOADS[case], 3) if case in OWN_LOADS else ("ring", SHAPES, 0.5)
PROGRAM = build(program, FOLDER, [BINARY, "mpicc"] if program == "tally" else ["gcc"])
PER_MACHINE = 2 if case in (neighbours_on_one_machine, blows_among_collectives) else 1
cluster = Cluster(BINARY, FOLDER / "cluster", PORT, memory="300MiB" if case == blows_after_parking else "2GiB", per_machine=PER_MACHINE)
for name in cluster.nodes if case in (blows_after_thefts, blows_after_parking) else []:
    cluster.commands[name] += ["--link", "400Mbit"]
if case == blows_after_parking:
    cluster.commands["node0"][cluster.commands["node0"].index("--memory") + 1] = "600MiB"
with cluster, ThreadPoolExecutor(12) as pool:
    client, counts = Client(BINARY, cluster.config, FOLDER / "record"), collections.Counter()
    wait_until_up(client, 4)
    end = time.time() + SECONDS
    load = [pool.submit(keep_running, shape) for shape in shapes] + [pool.submit(keep_moving, gap_s)]
    time.sleep(2)
    case()
    for work in load:
        work.result()
    await_safety()
    for job in jobs:
        client.call("wait", job, limit=5)
        client.call("logs", job, into=f"{job}.log")
        client.call("fetch", job, "--output-dir", client.folder / f"{job}.files")
    client.note(earlier_jobs=cancelled)
    client.listing("jobs")
    client.listing("tenant", "list")
    faults += [f"exit: {name} ended by itself" for name, process in cluster.running.items() if process.poll() is not None]

events, files = check.load(client.folder)
faults += check.check(events, files, counts)
print(dict(sorted(counts.items())))
print("\n".join(faults) or "no violation")
sys.exit(bool(faults))
