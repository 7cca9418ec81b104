#!/usr/bin/env python3
# Needs root.
# Writes gigabytes.
"""Several tenants submit, move, suspend, cancel, fetch and remove jobs while machines, disks, links and the store fail, in a network
namespace of its own. Some jobs change their users' folders, and some race on two CPUs.
Every request and reply is recorded, and checked against the promises. `--help` lists the ways to vary it."""
import json
import os
import random
import re
import shutil
import subprocess
import sys
import threading
import time
import traceback
from pathlib import Path

if not os.environ.get("IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

from campaign_check import objections, overlooked_damage
from campaign_clients import client, lossy, specimens
from campaign_faults import fault, firewall
from campaign_folders import attached, chain, folder_client
from campaign_scene import (
    call,
    calm_until,
    cluster,
    configs,
    healed_at,
    insist,
    listing,
    members,
    note,
    options,
    out,
    proxy,
    shared,
    stopping,
)
from relay import relayed
from rig import cannot_tell, until, verdict


def sizes():
    disks = subprocess.run(["du", "-sm", *members], cwd=cluster.folder, capture_output=True, text=True, check=False).stdout.split()
    memory = {name: int(Path(f"/proc/{it.pid}/statm").read_text().split()[1]) // 256 for name, it in cluster.running.items() if it.poll() is None}
    files = {name: len(os.listdir(f"/proc/{cluster.running[name].pid}/fd")) for name in memory}
    return {"disk_mib": dict(zip(disks[1::2], map(int, disks[::2]))), "memory_mib": memory, "descriptors": files}


def note_crash(thread):
    """The relay's threads are refused while a controller is down."""
    if thread.exc_type is not ConnectionRefusedError:
        traceback.print_exception(thread.exc_value)
        crashes.append(thread.exc_value)


crashes, threading.excepthook = [], note_crash
firewall()
try:
    with cluster:
        print("cluster", cluster.config, "pid", os.getpid(), flush=True)
        for name, config in configs.items():
            insist("tenant", "add", name, "--stores", f"{proxy.endpoint},file://{shared}")
            config.write_text(insist("tenant", "token", name, "--config")[1])
        relayed(cluster, lambda: random.random() < 0.03 and int(time.time()) % 4 == 0)
        lossy.write_text(configs["burst"].read_text().replace(cluster.urls[0], f"https://127.0.0.1:{cluster.port + 98}"))
        clients = [threading.Thread(target=client, args=it, daemon=True) for it in enumerate([options.kinds] * options.clients + ["race"] * options.racers)]
        clients += [threading.Thread(target=folder_client, args=(way, options.seed), daemon=True) for way in (attached, chain)]
        clients.append(threading.Thread(target=specimens, daemon=True))
        for it in clients:
            it.start()
        dice, began = random.Random(options.seed), time.time()
        while time.time() < began + options.seconds:
            time.sleep(dice.random() * 2 * options.gap)
            for name, process in list(cluster.running.items()):
                if process.poll() is not None:
                    note(**{"is": "note"}, promise="survival", why=f"{name} exited by itself with {process.poll()}: {cluster.log(name)[-500:]}")
                    cluster.start(name)
            if time.time() > calm_until[0]:
                fault(dice, dice.choice(options.faults.split(",")))
        stopping.set()
        subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], capture_output=True, check=False)
        healed_at[0] = time.time()
        note(**{"is": "sizes"}, **sizes())
        for it in clients:
            it.join(max(0, healed_at[0] + 220 - time.time()))
        until(lambda: not any(it["threads"] or it["memory_bytes"] for it in listing("tenant", "list") + listing("nodes")), 15)
        time.sleep(8)
        alarms = [f"{name}: {line[:400]}" for name in members if name[:4] != "etcd" for line in cluster.log(name).splitlines() if re.search("panick|SIGSEGV|SIGABRT|SIGBUS|SIGSYS|SIGILL", line)]
        note(**{"is": "end"}, tenants=listing("tenant", "list"), nodes=listing("nodes"), jobs=listing("jobs"), usage=listing("usage"), health=call("health", "--wait", limit=40), alarms=alarms, **sizes())
finally:
    for log in cluster.folder.glob("*.log"):
        shutil.copy(log, out)

entries = [json.loads(line) for line in (out / "record.jsonl").read_text().splitlines()]
jobs, folders, faults = (sum(entry["is"] == kind for entry in entries) for kind in ("job", "folder", "fault"))
if found := list(objections(entries)):
    verdict(False, f"{len(found)} objections to {jobs} jobs, such as {found[0]}")
if crashes:
    cannot_tell(f"a client crashed: {crashes[0]!r}")
if hung := sum(it.is_alive() for it in clients):
    verdict(False, f"{hung} clients never finished")
if overlooked := list(overlooked_damage(entries)):
    cannot_tell(f"the judge overlooks {overlooked}")
verdict(True, f"{jobs} jobs and {folders} folders went through {faults} faults")
