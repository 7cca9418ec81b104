#!/usr/bin/env python3
"""Cuts power, delays renewals and moves crowds of threads under jobs of rewind.c, and checks P1 to P3. It needs root.

Each member's folder is ext4 on a loop device, and the nodes' disks differ in size. A power cut shuts that down without a flush.
Workers' memory is watched from outside for a rank that runs in two places. `--help` lists the ways to vary it."""
import argparse
import collections
import fcntl
import multiprocessing
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress
from pathlib import Path

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-nm", sys.executable, "-B", *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

from rig import BIN, SCRATCH, Cluster, build, until, verdict

parser = argparse.ArgumentParser(description=__doc__)
for name, default in {"seed": 1, "seconds": 120, "heads": 3, "gap": 3.0, "shapes": "large,hot,crowd,steps,spin", "disks": "1500,1500,1500,500", "cores": "", "cells": 0, "out": "",
                      "faults": "power,power,power,blackout,heads,late,late,late,leader,wipe,pause,fill,drain,cut"}.items():
    parser.add_argument("--" + name, default=default, type=type(default))
options = parser.parse_args()
SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, struct.pack("I", 2)
# Ranks, and then the program's arguments.
SHAPES = {"large": (1, 16, 20000, 7000, 30000, 2, 0), "hot": (2, 60, 12000, 6000, 5000, 20, 1), "crowd": (60, 40, 2, 1, 200, 10, 3), "steps": (2, 80, 3000, 300, 60000, 10, 2),
          "spin": (2, 2, 2, 1, 6000000, 1, 0)}
program = build(Path(__file__).with_name("rewind.c"), "-mrdrnd", "-w")
sizes = options.disks.split(",")
cluster = Cluster(nodes=len(sizes), heads=options.heads, cpus=1, memory="1GiB")
members = list(cluster.commands)
heads = [it for it in members if it not in cluster.nodes]
counts, objections, confirmed, stopping = collections.Counter(), [], {}, threading.Event()
record = (SCRATCH / "record.log").open("w", buffering=1)
(beacons := SCRATCH / "beacons").mkdir()


def note(*words):
    record.write(f"{time.strftime('%T', time.gmtime())} {' '.join(map(str, words))}\n")


def objection(why):
    objections.append(why), note("OBJECTION", why), print("OBJECTION", why[:900], flush=True)


def call(*words, **more):
    reply = cluster.call(*words, **more)
    note(words, reply[0], repr(reply[1][:80]), repr(reply[2][-300:]))
    return reply


def insist(*words, **more):
    while True:
        status, _, err = reply = call(*words, **more)
        if time.time() > deadline or not (status is None or status == 125 and any(it in err for it in ("no controller", "not ready", "bring that back"))):
            return reply
        time.sleep(0.5)


def mount(name):
    # These options keep ext4 from saving anything unasked.
    subprocess.run(["mount", "-o", "loop,discard,commit=300,data=writeback,noauto_da_alloc", SCRATCH / f"{name}.disk", cluster.folder / name], check=True)


def cut_power(names, nap, wipes=False):
    cluster.signal(signal.SIGSTOP, *names)
    for name in names:
        folder = os.open(cluster.folder / name, os.O_RDONLY)
        fcntl.ioctl(folder, SHUTDOWN, NO_LOG_FLUSH), os.close(folder)
    cluster.kill(*names)
    for name in names:
        until(lambda name=name: subprocess.run(["umount", cluster.folder / name], capture_output=True, check=False).returncode == 0, 60)
        mount(name)
        if wipes:
            cluster.wipe(name)
    time.sleep(nap), cluster.start(*names)


def firewall(*rules):
    text = "flush ruleset\ntable ip t {\nchain o {\ntype filter hook output priority 0;\n%s\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text % "\n".join(rules), text=True, check=True)


def herd(dice):
    """Asks for moves, and does not wait for them."""
    for job in list(running):
        threading.Thread(target=call, args=("move", job, "--to", dice.choice(cluster.nodes)), kwargs={"limit": 10}, daemon=True).start()


def fault(dice, kind):
    node, nap = dice.choice(cluster.nodes), dice.choice([0, 1, 4])
    note("FAULT", kind, node, nap)
    counts[kind] += 1
    if dice.random() < 0.5:
        herd(dice), time.sleep(dice.random() * 0.15)
    if kind in ("power", "blackout", "heads"):
        cut_power({"power": dice.sample(cluster.nodes, dice.choice([1, 1, 2])), "blackout": dice.choice([members, cluster.nodes]), "heads": heads}[kind], nap)
    elif kind == "wipe" and call("health", "--wait", limit=15)[0] == 0:
        counts["wiped"] += 1
        cut_power([node], nap, wipes=True), call("health", "--wait", limit=60)
    elif kind in ("late", "cut"):
        # A renewal that is over a second late makes its node put off new work. One that is three seconds late ends its lease.
        ports = ", ".join(str(cluster.port + 10 * i) for i in range(options.heads))
        rules = [f"meta skgid {7000 + cluster.nodes.index(it)} tcp dport {{ {ports} }} drop" for it in dice.sample(cluster.nodes, dice.choice([1, 1, 2]))]
        for _ in range(dice.choice([1, 3]) if kind == "late" else 1):
            firewall(*rules), time.sleep(1.05), herd(dice), time.sleep(dice.random() * 0.5 + 5 * (kind == "cut")), firewall(), time.sleep(0.7)
    elif kind in ("leader", "pause"):
        names = [node] if kind == "pause" else [it for it in heads if it.startswith("head")]
        cluster.signal(signal.SIGSTOP, *names), time.sleep(dice.choice([1.1, 1.3, 2, 5])), cluster.signal(signal.SIGCONT, *names)
    elif kind == "fill":
        filler = cluster.folder / node / "filler"
        if filler.exists():
            filler.unlink()
        elif not any((cluster.folder / it / "filler").exists() for it in cluster.nodes):
            room = shutil.disk_usage(filler.parent).free - dice.choice([0, 20, 150]) * 2**20
            subprocess.run(["fallocate", "-l", str(max(room, 1)), filler], capture_output=True, check=False)
    elif kind == "drain":
        call("drain", node, limit=dice.choice([0.3, 10])), cut_power([node], nap), insist("undrain", node)


def judge(shape, status, out, followed):
    ranks, rounds, *_, every, _ = SHAPES[shape]
    if status != 0:
        yield f"its status is {status}"
    if not out.startswith(followed):
        yield "a line that was shown has been taken back"
    lines = [it.split() for it in out.splitlines()]
    for rank in map(str, range(ranks)):
        first, last = ([it[2:] for it in lines if it[:2] == [mark, rank]] for mark in "KZ")
        if first != last or [it[0] for it in first] != [str(n + 1) for n in range(rounds // every)]:
            yield f"rank {rank} saved {first}, and ended with {last}"
            break


def client(number, shape):
    dice = random.Random(f"{options.seed} {number}")
    while not stopping.is_set():
        flags = ["--checkpoint-every", dice.choice(["1s", "1s", "never"]), "--recovery", dice.choice(["thread", "thread", "job"]), "-n", SHAPES[shape][0]]
        status, out, _ = call("run", "--detach", *flags, program, "--", *SHAPES[shape][1:])
        if status != 0:
            time.sleep(1)
            continue
        running.add(job := out.strip())
        with (beacons / job).open("w") as file:
            follower = subprocess.Popen([BIN, "logs", "-f", job], env=os.environ | {"TIDEWATER_CONFIG": str(cluster.config)}, stdout=file, stderr=subprocess.DEVNULL)
        while time.time() < deadline and (status := insist_briefly(job)) is None:
            call("move", job, "--to", dice.choice(cluster.nodes), limit=5)
            for it in cluster.listing("threads", job):
                seen[job, it["id"]] = it["moves"]
                counts.update(f"replicas seen on {name}" for name in it["holders"])
        running.discard(job), follower.kill(), follower.wait()
        _, out, err = insist("logs", job)
        for why in judge(shape, status, out, (beacons / job).read_text()):
            objection(f"{shape} {job} {flags}: {why}; {err[-400:]} {call('jobs', job)[1]}")
        (beacons / job).unlink()
        confirmed[job] = out
        counts.update({shape: 1, "checkpoints": out.count("K "), "messages": SHAPES[shape][0] * SHAPES[shape][1] * SHAPES[shape][-1]})


def insist_briefly(job):
    status, _, err = call("wait", job, limit=3)
    return None if status == 125 and ("no controller" in err or "not ready" in err) else status


def submitter():
    """Every submission that was confirmed must run once, whatever fails just afterwards."""
    dice = random.Random(options.seed)
    while not stopping.wait(0.4):
        word = f"{dice.getrandbits(64):x}"
        (SCRATCH / "small" / word).write_text(word + "\n")
        status, out, _ = call("run", "--detach", "--queue", "--name", word, "--input", word, "sh", "--", "-c", f"read w < {word}; echo $w", cwd=SCRATCH / "small")
        (SCRATCH / "small" / word).unlink()
        if status == 0:
            confirmed[out.strip()] = word + "\n"
            counts["short jobs"] += 1


def peek(pid, address):
    """Reads a word only if its page is there, so that looking changes nothing."""
    with suppress(OSError, IndexError), open(f"/proc/{pid}/pagemap", "rb", 0) as pages, open(f"/proc/{pid}/mem", "rb", 0) as memory:
        if os.pread(pages.fileno(), 8, address // 4096 * 8)[7] & 0x80:
            return os.pread(memory.fileno(), 8, address)
    return None


def watch(parent, finds, sightings):
    """A rank runs twice if its counter moves in two workers during each of six sweeps in a row."""
    def children(pid):
        with suppress(OSError):
            return [it for task in Path(f"/proc/{pid}/task").iterdir() for it in (task / "children").read_text().split()]
        return []
    last, streaks = {}, collections.Counter()
    while True:
        places = collections.defaultdict(list)
        with suppress(OSError):
            workers = [(it, Path(f"/proc/{it}/cmdline").read_text()) for member in children(parent) for it in children(member)]
            for file in beacons.iterdir():
                for line in [it.split() for it in file.read_text().splitlines() if it.startswith("B ")][:2]:
                    places[file.name, int(line[2], 16)] = [pid for pid, words in workers if file.name in words]
        for _ in range(10):
            time.sleep(0.03)
            for key, pids in places.items():
                now = {pid: peek(pid, key[1]) for pid in pids}
                moved = [pid for pid, word in now.items() if word and last.get((key, pid)) not in (None, word)]
                last |= {(key, pid): word for pid, word in now.items()}
                sightings.value += len(moved)
                streaks[key] = streaks[key] + 1 if len(moved) > 1 else 0
                if streaks[key] == 6:
                    finds.put(f"{time.strftime('%T', time.gmtime())}: {key} runs in the workers {moved}")


running, seen, finds, sightings = set(), {}, multiprocessing.Queue(), multiprocessing.Value("q")
(SCRATCH / "small").mkdir()
for name in members:
    size = sizes[cluster.nodes.index(name)] if name in cluster.nodes else 1000
    subprocess.run(["mkfs.ext4", "-q", "-b4096", "-m0", SCRATCH / f"{name}.disk", f"{size}M"], check=True, capture_output=True)
    (cluster.folder / name).mkdir(), mount(name)
for i, name in enumerate(cluster.nodes):
    cluster.wrappers[name] = ["setpriv", "--clear-groups", f"--regid={7000 + i}"]
    cluster.commands[name] += ["--link", "10Gbit"]
    if options.cores:
        cores = options.cores.split("/")[i]
        cluster.wrappers[name] += ["taskset", "-c", cores]
        cluster.commands[name][cluster.commands[name].index("--cpus") + 1] = len(cores.split(","))
for name in heads:
    cluster.commands[name] += ["--cell-nodes", options.cells] * bool(options.cells and name.startswith("head"))
watcher = multiprocessing.Process(target=watch, args=(os.getpid(), finds, sightings), daemon=True)
watcher.start()
try:
    with cluster:
        dice, deadline = random.Random(options.seed), time.time() + options.seconds + 180
        clients = [threading.Thread(target=client, args=it, daemon=True) for it in enumerate(options.shapes.split(","))] + [threading.Thread(target=submitter, daemon=True)]
        for it in clients:
            it.start()
        while time.time() < deadline - 180:
            time.sleep(dice.random() * 2 * options.gap)
            for name, process in list(cluster.running.items()):
                if process.poll() is not None:
                    objection(f"{name} exited by itself: {cluster.log(name)[-400:]}"), cluster.start(name)
            fault(dice, dice.choice(options.faults.split(",")))
        stopping.set()
        for name in cluster.nodes:
            (cluster.folder / name / "filler").unlink(missing_ok=True)
        for it in clients:
            it.join()
        for job in confirmed:
            insist("wait", job)
        cut_power(members, 0)
        deadline = time.time() + 90
        for job, due in confirmed.items():
            if (found := (insist("wait", job)[0], insist("logs", job)[1])) != (0, due):
                objection(f"after the last power cut, {job} has {found[0]} and {found[1][:80]!r}")
        names = collections.Counter(it["name"] for it in cluster.listing("jobs"))
        if twins := [name for name, count in names.items() if count > 1 and name != "rewind"]:
            objection(f"one submission made two jobs: {twins}")
        if (health := call("health", "--wait"))[0] != 0:
            objection(f"health never came back: {health}")
        while not finds.empty():
            objection(finds.get())
finally:
    watcher.kill()
    if options.out:
        Path(options.out).mkdir(parents=True, exist_ok=True)
        for log in [*cluster.folder.glob("*.log"), SCRATCH / "record.log"]:
            shutil.copy(log, options.out)
    subprocess.run(["umount", "-l", *(cluster.folder / it for it in members)], check=False)
verdict(not objections, f"{len(objections)} objections; {sum(seen.values())} moves, {sightings.value} sightings, {dict(sorted(counts.items()))}")
