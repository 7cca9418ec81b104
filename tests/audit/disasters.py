"""Faults in a chosen order, each on a cluster of its own: disasters.py BINARY FOLDER PORT [CASE]..."""
import contextlib, itertools, json, os, random, re, signal, ssl, subprocess, sys, time, urllib.request
from pathlib import Path

import check
from audit import HERE, build, wait_until_up
from cluster import Cluster
from record import Client

BINARY, FOLDER, PORT = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve(), int(sys.argv[3])
PROBE, failures = build("probe", FOLDER), []


def expect(what, holds, detail=""):
    print("ok  " if holds else "FAIL", what, repr(detail)[:400], flush=True)
    if not holds:
        failures.append(what)
        client.describe()


def detach(*args):
    return client.call("run", "--detach", *args)[1].strip()


def succeeds(what, job, limit=90):
    status = client.call("wait", job, limit=limit)[0]
    expect(what, status == 0, (status, status == 0 or [j for j in client.listing("jobs") if j["id"] == job]))


def lines(job):
    return client.call("logs", job, limit=30)[1].split()


def lose_every_disk_in_turn(cluster):
    """Idle threads, exited senders' mail, inputs and finished output must each be copied again."""
    (FOLDER / "input").write_text("precious")
    finished = detach("--input", FOLDER / "input", PROBE, "--", "cat", FOLDER / "input")
    idle, mail = detach("-n", 8, PROBE, "--", "keep", 125), detach("-n", 12, PROBE, "--", "legacy", 125)
    time.sleep(5)
    for names in [[f"head{i}", f"etcd{i}"] for i in range(3)] + [[node] for node in cluster.nodes]:
        ended = [j["id"] for j in client.listing("jobs") if j["id"] in (idle, mail) and j["state"] == "succeeded"]
        expect(f"the jobs still run when {names[0]} loses its disk", not ended, ended)
        cluster.kill(*names)
        for name in names:
            cluster.wipe(name)
        cluster.start(*names)
        time.sleep(15)
        # One loss at a time: an etcd member that is still catching up is the last one, not yet over.
        for _ in range(120):
            if not names[-1].startswith("etcd") or "votes again" in (cluster.folder / f"{names[-1]}.log").read_text():
                break
            time.sleep(1)
        else:
            expect(f"{names[-1]} votes again within 120 s", False)
    cluster.kill(*cluster.commands)
    cluster.start(*cluster.commands)
    succeeds("idle threads survive", idle)
    succeeds("exited senders' mail survives", mail)
    expect("secrets are kept", len(lines(idle)) == 16 and len(set(lines(idle))) == 8, lines(idle))
    expect("finished output survives", lines(finished) == ["precious"])


def lose_nodes_for_good(cluster):
    idle, mail = detach("-n", 8, PROBE, "--", "keep", 50), detach("-n", 12, PROBE, "--", "legacy", 50)
    for node in cluster.nodes[:2]:
        time.sleep(15)
        cluster.kill(node)
    time.sleep(15)
    cluster.kill(*cluster.nodes[2:])
    cluster.start(*cluster.nodes[2:])
    succeeds("idle threads survive", idle)
    succeeds("exited senders' mail survives", mail)


def lose_one_for_good_in_a_blackout(cluster):
    """The two kinds of fault overlap: threads may wait, and carry on once an empty machine stands in."""
    job = detach("-n", 8, PROBE, "--", "keep", 20)
    time.sleep(4)
    cluster.kill(*cluster.commands)
    cluster.wipe("node0")
    cluster.start(*(name for name in cluster.commands if name != "node0"))
    time.sleep(15)
    state = client.listing("jobs")[0]
    stuck = [t for t in client.listing("threads", job) if t["state"] not in ("running", "blocked", "sleeping")]
    expect("a job that waits says why", not stuck or state["waiting"], (state["state"], state["waiting"], stuck[:2]))
    cluster.start("node0")
    succeeds("it carries on", job)


def no_second_machine(cluster):
    job = detach(PROBE, "--", "save", 150)
    time.sleep(3)
    others = [n for n in cluster.nodes if n != client.listing("threads", job)[0]["node"]]
    cluster.kill(*others)
    time.sleep(2)
    before = len(lines(job))
    time.sleep(15)
    expect("checkpoint() does not return with one machine", len(lines(job)) == before, (before, len(lines(job))))
    expect("the job says why it waits", client.listing("jobs")[0]["waiting"], client.listing("jobs"))
    cluster.start(*others)
    succeeds("it carries on", job)


def lose_each_head(cluster):
    job = detach("-n", 4, PROBE, "--", "save", 10**6)
    for name in [f"{kind}{i}" for kind in ("head", "etcd") for i in range(3)]:
        for number in (signal.SIGSTOP, signal.SIGKILL):
            before = lapses(cluster)
            cluster.signal(number, cluster.family(name))
            time.sleep(5)
            expect(f"the API answers after {number.name} to {name}", client.call("threads", job, limit=30)[0] == 0)
            if number == signal.SIGKILL:
                cluster.kill(name)
                cluster.start(name)
            cluster.signal(signal.SIGCONT, cluster.family(name))
            time.sleep(5)
            expect(f"no thread stops after {number.name} to {name}", lapses(cluster) == before, lapses(cluster) - before)


def long_outage(cluster):
    """An attached client outlasts the loss of every controller."""
    run = subprocess.Popen([BINARY, "run", "-n", "2", PROBE, "--", "save", "60"], env=client.env, stdout=subprocess.PIPE)
    first, heads = run.stdout.readline(), [name for name in cluster.commands if name not in cluster.nodes]
    cluster.kill(*heads)
    time.sleep(45)
    cluster.start(*heads)
    out = sorted(map(int, (first + run.stdout.read()).split()))
    expect("run shows each line once", run.wait() == 0 and out == sorted([*range(1, 61)] * 2), (run.wait(), len(out)))


def silent_controller(cluster):
    """The leader takes a request and is never heard again, as when its machine loses power."""
    def led(name):
        return [line for line in (cluster.folder / f"{name}.log").read_text().splitlines() if "leading in term" in line][-1:]

    job = detach(PROBE, "--", "spin")
    time.sleep(3)
    leader, home = max((f"head{i}" for i in range(3)), key=led), client.listing("threads", job)[0]["node"]
    etcd = [pid for i in range(3) for pid in cluster.family(f"etcd{i}")]
    cluster.signal(signal.SIGSTOP, etcd)
    commands = [["tenant", "add", "late"], ["run", "-d", PROBE, "--", "sleep", "0"],
                ["move", job, "--to", next(n for n in cluster.nodes if n != home)]]
    calls = [subprocess.Popen([BINARY, *args], env=client.env) for args in commands]
    time.sleep(0.6)
    cluster.signal(signal.SIGSTOP, cluster.family(leader))
    cluster.signal(signal.SIGCONT, etcd)
    time.sleep(60)
    expect("the others answer", client.call("jobs")[0] == 0)
    for args, call in zip(commands, calls):
        expect(f"{args[0]} turns to them within a minute", call.poll() == 0, call.poll())
        call.kill()


def lapses(cluster):
    return sum((cluster.folder / f"{node}.log").read_text().count("lease lapsed") for node in cluster.nodes)


def churn(cluster):
    tree = subprocess.check_output([BINARY, "build"], cwd=HERE / "tree", text=True).strip()
    client.call("tenant", "add", "churn", "--max-threads", 400)
    job, end = detach("--tenant", "churn", "-n", 2, tree, "--", 70), time.time() + 65
    while time.time() < end:
        client.call("move", job, "--to", random.choice(cluster.nodes), limit=2)
        names = random.sample(list(cluster.commands), 2)
        cluster.kill(*names)
        cluster.start(*names)
        time.sleep(5)
    succeeds(f"trees agree ({len(lines(job))} of them)", job)
    expect("all quota comes back", client.call("run", "--tenant", "churn", "-n", 400, PROBE, "--", "sleep", 0)[0] == 0)


def bounded_logs(cluster):
    job, disk, memory = detach("-n", 5, "--checkpoint-every", "never", PROBE, "--", "flood", 12000), 0, 0
    for second in range(200):
        if client.call("wait", job, limit=1)[0] is not None:
            break
        if second == 9:
            name = client.listing("threads", job)[0]["node"]
            cluster.kill(name)
            cluster.start(name)
        disk = max(disk, sum(p.stat().st_blocks * 512 for n in cluster.nodes for p in (cluster.folder / n).glob("*/*") if p.exists()))
        memory = max(memory, *(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4096
                               for n in cluster.nodes for pid in cluster.family(n)))
    succeeds("3 GB of mail arrives in order", job)
    expect("disks and memory stay far under that", max(disk, memory) < 1e9, (disk, memory))


def crowd(cluster):
    job = detach("-n", 3000, PROBE, "--", "keep", 40)
    for _ in range(60):
        if len(lines(job)) < 3000:
            time.sleep(1)
    client.call("drain", "node0", limit=0.5)
    cluster.kill("node1")
    succeeds("3,000 threads survive a crash in a drain", job)
    expect("secrets are kept", len(lines(job)) == 6000 and len(set(lines(job))) == 3000, len(lines(job)))


def full_node(cluster):
    first = detach(PROBE, "--", "big", 1400)
    while not lines(first):
        time.sleep(1)
    second = detach(PROBE, "--", "big", 1400)
    while not lines(second) and client.call("wait", second, limit=1)[0] is None:
        pass
    home = client.listing("threads", first)[0]["node"]
    expect("a move to a full node is refused", client.call("move", second, "--to", home, limit=40)[0] == 125)
    cluster.kill(home)
    succeeds("the first survives its node", first)
    succeeds("the second is unharmed", second)


def restored_sleep(cluster):
    """A crash repeats less than 10 s of a sleep, and never cuts one short."""
    job = detach("-n", 8, "--checkpoint-every", "never", PROBE, "--", "nap", 60)
    time.sleep(40)
    cluster.kill(*cluster.nodes[:2])
    cluster.start(*cluster.nodes[:2])
    succeeds("the sleepers wake", job)
    slept = list(map(int, lines(job)))
    expect("after 60 s, and at most 10 more and 10 to recover", len(slept) == 8 and 60 <= min(slept) <= max(slept) <= 80, slept)


def restore_with_no_room(cluster):
    """Every node is full when one dies. Its thread waits, says why, and harms no other.

    The other jobs never end by themselves, so the nodes are still full however long a slow disk has taken to fill them."""
    jobs = []
    for mode in ["guard"] * (len(cluster.nodes) - 1) + ["hold"]:
        jobs.append(detach(PROBE, "--", mode, 1400))
        while not lines(jobs[-1]) and client.call("wait", jobs[-1], limit=1)[0] is None:
            pass
    *others, lost = jobs
    cluster.kill(client.listing("threads", lost)[0]["node"])
    time.sleep(15)
    states, nodes = {j["id"]: j for j in client.listing("jobs")}, client.listing("nodes")
    expect("it says why it waits", states[lost]["waiting"], (states[lost]["waiting"], [(n["name"], n["state"], n["threads"]) for n in nodes]))
    held = [n["memory_bytes"] >> 20 for n in nodes]
    expect("no node is overcommitted", max(held) <= 2048, held)
    running = [(states[job]["state"], states[job]["suspended_threads"]) for job in others]
    expect("the others run on", set(running) == {("running", 0)}, running)

    def is_whole(job):
        """A check that begins from now on must pass, and no line may come twice."""
        wanted, end = len(lines(job)) + 2, time.time() + 150
        while len(said := lines(job)) < wanted and time.time() < end and client.call("wait", job, limit=1)[0] is None:
            pass
        expect("another job's memory is whole", said == ["full", *map(str, range(max(len(said), wanted) - 1))], said)
        client.call("cancel", job)

    is_whole(others[0])
    succeeds("it finishes once there is room", lost, limit=150)
    expect("and printed once", lines(lost) == ["full"], lines(lost))
    for job in others[1:]:
        is_whole(job)


def hot_threads_in_turn(cluster):
    """Threads that rewrite their memory queue for one link, and an end of it dies."""
    job, rng = detach("-n", 6, PROBE, "--", "hot", 100), random.Random(1)
    for _ in range(8):
        time.sleep(4)
        to = rng.choice(cluster.nodes)
        client.call("move", job, "--to", to, limit=rng.uniform(0.2, 1.5))
        name = rng.choice([to, rng.choice(cluster.nodes)])
        cluster.kill(name)
        cluster.start(name)
    succeeds("every word is right", job, limit=200)


def warm_moves_onto_a_rotting_disk(cluster):
    """One node's checkpoints are damaged under it, again and again, while threads move there."""
    # The node that joined first stays a holder while the threads are elsewhere.
    joined = {node: re.search(r"joined as n(\d+)", (cluster.folder / f"{node}.log").read_text())[1] for node in cluster.nodes}
    rotting, *others = sorted(cluster.nodes, key=joined.get)
    job = detach("-n", 4, "--checkpoint-every", "2s", build("ledger", FOLDER), "--", 56, 65536, 0)
    client.call("move", job, "--to", rotting, limit=20)
    time.sleep(5)
    rng, end, damaged = random.Random(1), time.time() + 45, 0
    while time.time() < end:
        client.call("move", job, "--to", rng.choice(others), limit=20)
        time.sleep(3)
        is_holder = any(rotting in thread["holders"] for thread in client.listing("threads", job))
        for path in (cluster.folder / rotting).rglob("*"):
            try:
                if path.is_file() and path.stat().st_size > 16 << 20 and path.name != "ledger":
                    with open(path, "r+b") as file:
                        for _ in range(20):
                            os.pwrite(file.fileno(), b"\xa5" * 8, rng.randrange(path.stat().st_size - 8))
                    damaged += is_holder
            except OSError:
                pass
        client.call("move", job, "--to", rotting, limit=20)
    expect("there was something to damage", damaged, damaged)
    succeeds("every heap is right", job)
    faults = list(check.check_threads(check.parse(client.call("logs", job)[1]), 4))
    expect("and so is the record", not faults, faults)


def rotting_catalog(cluster):
    """A name is altered on one etcd member's disk while it runs, and each controller in turn must read it."""
    client.call("tenant", "add", "canary-aaaa")
    time.sleep(2)
    damaged = 0
    for path in (cluster.folder / "etcd0").rglob("db"):
        with open(path, "r+b") as file:
            for found in re.finditer(b"canary-aaaa", path.read_bytes()):
                damaged += os.pwrite(file.fileno(), b"b", found.end() - 1)
    expect("there was something to damage", damaged, damaged)
    for name in [f"head{i}" for i in range(3)] * 2:
        cluster.kill(name)
        time.sleep(4)
        tenants = client.call("tenant", "list", "--json", limit=30)[1]
        expect(f"the name is right without {name}", "canary-aaaa" in tenants and "canary-aaab" not in tenants, tenants[-80:])
        cluster.start(name)
        time.sleep(2)


def backup_and_restore(cluster):
    """The steps of docs/OPERATIONS.md."""
    def stop(*names):
        for name in names:
            cluster.running[name].terminate()
        for name in names:
            cluster.running.pop(name).wait()

    heads = [[f"head{i}", f"etcd{i}"] for i in range(3)]
    client.call("tenant", "add", "kept")
    (cluster.folder / "kept.toml").write_text(client.call("tenant", "token", "kept", "--config")[1])
    tenant = Client(BINARY, cluster.folder / "kept.toml", client.folder)
    finished = detach("--tenant", "kept", "-n", 3, build("ledger", FOLDER), "--", 2, 64, 10)
    succeeds("a job ends", finished)
    output, running, before = lines(finished), detach("-n", 4, PROBE, "--", "save", 400), lapses(cluster)
    for names in heads:
        log = cluster.folder / f"{names[1]}.log"
        stop(*names)
        votes = log.read_text().count("votes again")
        for name in names:
            cluster.back_up(name)
        cluster.start(*names)
        for _ in range(120):
            time.sleep(1)
            if log.read_text().count("votes again") > votes:
                break
        else:
            expect(f"{names[1]} votes again within 120 s", False)
    expect("no thread noticed", lapses(cluster) == before, lapses(cluster) - before)
    succeeds("the job that ran meanwhile ends", running)
    stop(*list(cluster.running))
    for name in cluster.commands:
        (cluster.wipe if name in cluster.nodes else cluster.restore)(name)
    cluster.start(*sum(heads, []))
    for _ in range(10):
        jobs = client.listing("jobs")
        if jobs:
            break
    for job in jobs:
        if job["ended_at"] is None:
            expect("an unfinished job can be cancelled", client.call("cancel", job["id"])[0] == 0)
    cluster.start(*cluster.nodes)
    wait_until_up(client, 4)
    expect("the old token reads the old output", output and tenant.call("logs", finished)[1].split() == output)
    client.call("fetch", finished, "--output-dir", cluster.folder / "fetched")
    expect("the old files are there", len(list((cluster.folder / "fetched").glob("end-*"))) == 3)
    expect("new jobs run", tenant.call("run", "-n", 2, PROBE, "--", "save", 2)[1].split().count("2") == 2)


def mapped_files(cluster):
    """Mappings are discarded and resized while their threads move, and nodes crash."""
    (FOLDER / "table").write_bytes(bytes(i * 7 % 251 + 1 for i in range(1 << 20)))
    job, rng = detach("-n", 6, "--input", FOLDER / "table", build("mapped", FOLDER), "--", 40, FOLDER / "table"), random.Random(1)
    for _ in range(6):
        for _ in range(8):
            client.call("move", job, "--to", rng.choice(cluster.nodes), limit=5)
            time.sleep(0.3)
        name = rng.choice([t["node"] for t in client.listing("threads", job) if t["node"]] or cluster.nodes)
        cluster.kill(name)
        cluster.start(name)
    succeeds("every byte is right", job)
    expect("and each rank says so once", lines(job) == ["right"] * 6, lines(job))


def restore_beside_giants(cluster):
    """A lost thread is small enough for the room that is left, though the job's survivors would not be."""
    job = detach("-n", 4, PROBE, "--", "uneven", 1150)
    while len(lines(job)) < 4 and client.call("wait", job, limit=1)[0] is None:
        pass
    homes = [t["node"] for t in client.listing("threads", job)]
    spare = next(node for node in cluster.nodes if node not in homes[1:])
    client.call("move", job, "--to", spare, "--rank", 0)
    cluster.kill(spare)
    succeeds("the small rank is restored, and wakes the others", job)


def full_disk_and_corrupt_journal(cluster):
    """A node returns to a damaged folder on a disk with no room, and later gets room. Mounting needs root."""
    if os.geteuid():
        return print("skipped: not root")
    disk, rng = cluster.folder / "node0", random.Random(1)
    cluster.kill("node0")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=512m", "audit", disk], check=True)
    try:
        cluster.start("node0")
        time.sleep(5)
        job = detach("-n", 8, build("ledger", FOLDER), "--", 45, 2048, 10)
        time.sleep(8)
        cluster.kill("node0")
        for path in disk.rglob("*"):
            if path.is_file() and path.stat().st_size:
                with open(path, "r+b") as file:
                    for _ in range(50):
                        os.pwrite(file.fileno(), b"\xa5", rng.randrange(min(path.stat().st_size, 1 << 16)))
        subprocess.run(["dd", "if=/dev/zero", f"of={disk}/ballast", "bs=4k"], capture_output=True)
        cluster.start("node0")
        time.sleep(8)
        before = len(lines(job))
        time.sleep(5)
        expect("the job carries on meanwhile", len(lines(job)) > before, before)
        expect("the node does not exit", cluster.running["node0"].poll() is None, (cluster.folder / "node0.log").read_text()[-300:])
        (disk / "ballast").unlink()
        wait_until_up(client, 4)
        expect("it takes threads again", client.call("move", job, "--to", "node0", limit=30)[0] == 0)
        succeeds("the job ends", job)
        faults = list(check.check_threads(check.parse(client.call("logs", job)[1]), 8))
        expect("with a right record", not faults, faults)
    finally:
        subprocess.run(["umount", "--lazy", disk])


def nodes_outlive_the_catalog(cluster):
    """Every head loses its disk, which loses the jobs. Nodes that slept through it must not be taken for others."""
    heads, ledger, rng = [name for name in cluster.commands if name not in cluster.nodes], build("ledger", FOLDER), random.Random(1)
    for _ in range(4):
        old = detach("-n", 8, PROBE, "--", "spin")
        time.sleep(2)
        sleepers = [pid for name in rng.sample(cluster.nodes, 2) for pid in cluster.family(name)]
        cluster.signal(signal.SIGSTOP, sleepers)
        cluster.kill(*heads)
        for name in heads:
            cluster.wipe(name)
        cluster.start(*heads)
        wait_until_up(client, 2)
        cluster.signal(signal.SIGCONT, sleepers)
        wait_until_up(client, 4)
        names = sorted(n["name"] for n in client.listing("nodes"))
        expect("each node is listed once", names == cluster.nodes, names)
        expect("the lost job is an error", client.call("wait", old, limit=10)[0] == 125)
        job = detach("-n", 8, ledger, "--", 6, 256, 10)
        for node in cluster.nodes:
            client.call("move", job, "--to", node, limit=10)
        succeeds("a new job ends", job)
        faults = list(check.check_threads(check.parse(client.call("logs", job)[1]), 8))
        expect("with a right record", not faults, faults)
        left = subprocess.run(["ps", "-o", "args=", "--ppid", ",".join(str(cluster.running[n].pid) for n in cluster.nodes)],
                              capture_output=True, text=True).stdout
        expect("the lost job's workers are gone", old not in left, left)


def bytes_of_moves(cluster):
    """No move sends more than twice its thread, be that hot, checkpointed, or laden with mail."""
    config, rng = cluster.config.read_text(), random.Random(1)
    jobs = [detach("-n", 2, "--checkpoint-every", every, PROBE, "--", "hot", mib) for mib in (2, 9, 40) for every in ("1s", "never")]
    jobs += [detach("-n", 3, "--one-cpu-kind", PROBE, "--", "flood", 3000)]
    while any(j["ended_at"] is None for j in client.listing("jobs")):
        client.call("move", rng.choice(jobs), "--to", rng.choice(cluster.nodes), limit=20)
    for job in jobs:
        succeeds("its answer is right", job)
    token, arrivals = re.search(r'token = "(.*)"', config)[1], []
    for url, node in itertools.product(re.findall(r'https://[^"]*', config), cluster.nodes):
        request = urllib.request.Request(f"{url}/v1/nodes/{node}/arrivals?from_serial=0", headers={"Authorization": f"Bearer {token}"})
        with contextlib.suppress(urllib.error.HTTPError):
            arrivals += json.load(urllib.request.urlopen(request, context=ssl._create_unverified_context()))
    worst = max(arrivals, key=lambda it: it["sent_bytes"] / it["size_bytes"])
    expect(f"none of {len(arrivals)} moves sent over twice", worst["sent_bytes"] <= 2 * worst["size_bytes"], worst)


def idle_jobs_outlive_every_disk(cluster):
    """Sleeping and exited ranks, of both kinds of recovery, lose each disk as soon as `health` allows it."""
    ways = [["--recovery", way, "--checkpoint-every", "never"] for way in ("job", "thread")]
    idle = [detach("-n", 6, *way, PROBE, "--", "keep", 40) for way in ways]
    mail = [detach("-n", 6, *way, PROBE, "--", "legacy", 40) for way in ways]
    time.sleep(3)
    for name in cluster.nodes + cluster.nodes[::-1]:
        expect(f"{name} may be lost", client.call("health", "--wait", limit=60)[0] == 0)
        cluster.kill(name)
        cluster.wipe(name)
        cluster.start(name)
    for job in idle + mail:
        succeeds("the job survives", job)
    for job in idle:
        expect("secrets are kept", len(lines(job)) == 12 and len(set(lines(job))) == 6, lines(job))


def forget_the_last_copy(cluster):
    """With every node down, `forget` gives up no last copy."""
    for way in ("job", "thread"):
        job = detach("-n", 4, "--recovery", way, PROBE, "--", "keep", 12)
        while len(lines(job)) < 4 and client.call("wait", job, limit=0.2)[0] is None:
            pass
        client.call("health", "--wait", limit=60)
        cluster.kill(*cluster.nodes)
        time.sleep(6)
        expect("no machine may be lost", client.call("health")[0] == 1)
        forgotten = [name for name in cluster.nodes if client.call("forget", name)[0] == 0]
        expect("some node is refused", len(forgotten) <= 2, forgotten)
        if not forgotten:
            forgotten = [next(iter(cluster.nodes))]
            expect("one goes by force", client.call("forget", "--force", forgotten[0])[0] == 0)
        for name in forgotten:
            cluster.wipe(name)
        cluster.start(*cluster.nodes)
        succeeds("the job survives", job)
        expect("secrets are kept", len(lines(job)) == 8 and len(set(lines(job))) == 4, lines(job))
        wait_until_up(client, 4)


def two_disks_too_many(cluster):
    """Beyond the fault model a job may fail, but must say so, and never go back behind what it has shown."""
    jobs = [detach("-n", 4, "--recovery", way, PROBE, "--", "keep", 10) for way in ("job", "thread")]
    while sum(len(lines(job)) for job in jobs) < 8:
        time.sleep(0.2)
    cluster.kill(*cluster.nodes)
    for name in cluster.nodes[1:]:
        cluster.wipe(name)
    cluster.start(*cluster.nodes)
    for job in jobs:
        status = client.call("wait", job, limit=60)[0]
        expect("it fails, or is right", status == 125 or status == 0 and len(lines(job)) == 8, status)
        expect("no secret changes", len(set(lines(job))) == 4, lines(job))
    expect("the cluster is safe again", client.call("health", "--wait", limit=30)[0] == 0)


for case in (lose_every_disk_in_turn, lose_nodes_for_good, lose_one_for_good_in_a_blackout, no_second_machine,
             lose_each_head, long_outage, silent_controller, churn, bounded_logs, crowd, full_node,
             restored_sleep, restore_with_no_room, hot_threads_in_turn, warm_moves_onto_a_rotting_disk,
             rotting_catalog, backup_and_restore, mapped_files, restore_beside_giants, full_disk_and_corrupt_journal,
             nodes_outlive_the_catalog, bytes_of_moves, idle_jobs_outlive_every_disk, forget_the_last_copy, two_disks_too_many):
    if case.__name__ in sys.argv[4:] or not sys.argv[4:]:
        print("==", case.__name__, flush=True)
        with Cluster(BINARY, FOLDER / case.__name__, PORT, cpus=0.5) as cluster:
            client = Client(BINARY, cluster.config, cluster.folder / "record")
            wait_until_up(client, 4)
            case(cluster)
sys.exit("\n".join(failures) or None)
