"""The faults of a campaign. None destroys more than the promises allow."""
import random
import shutil
import signal
import subprocess
import threading
import time

from campaign_scene import (
    call,
    cluster,
    configs,
    heads,
    insist,
    listing,
    machines,
    marks,
    members,
    note,
    options,
    ports,
    proxy,
)
from rig import until
from s3 import error_reply


def firewall(*rules):
    marking = "".join(f"meta skgid {7000 + mark} meta mark set {mark}\n" for mark in marks.values())
    text = "flush ruleset\ntable ip t {\nchain o {\ntype filter hook output priority 0;\n%s}\nchain i {\ntype filter hook input priority 0;\n%s\n}\n}\n"
    subprocess.run(["nft", "-f", "-"], input=text % (marking, "\n".join(rules)), text=True, check=True)


def no_dial(one, other):
    return f"meta mark {marks[one]} tcp dport {{ {', '.join(map(str, ports[other]))} }} drop"


def leader():
    for name, url in zip(heads, cluster.urls):
        if subprocess.run(["curl", "-skf", "--noproxy", "*", "-m1", url + "/readyz"], capture_output=True, check=False).returncode == 0:
            return name
    return heads[0]


def fault(dice, kind):
    node, nap = dice.choice(cluster.nodes), dice.choice([0.1, 1, 2.5, 4, 7])
    head = leader() if dice.random() < 0.7 else dice.choice(heads)
    machine = dice.choice([node, node, head])
    some = dice.sample(cluster.nodes, 2 if kind in ("spot", "retire") else dice.choice([1, 1, 2]))
    note(**{"is": "fault"}, kind=kind, node=node, head=head, machine=machine, some=some, nap=nap)
    is_safe = lambda *more: call("health", "--wait", *more, limit=15)[0] == 0

    def restart(*names):
        cluster.kill(*names), time.sleep(nap), cluster.start(*names)

    def replace(*names):
        note(**{"is": "fault"}, kind="losing", machine=names)
        cluster.kill(*names), list(map(cluster.wipe, names)), time.sleep(nap / 2), cluster.start(*names)
        until(lambda: sum(it["state"] != "down" and it["pid"] == cluster.running[it["name"]].pid for it in listing("nodes")) == len(cluster.nodes), 20)
    if kind == "kill":
        restart(*some)
    elif kind == "head":
        restart(*dice.choice([[head], machines[head], [head, node]]))
    elif kind == "blackout":
        restart(*dice.choice([members, cluster.nodes]))
    elif kind == "rack":
        restart(*cluster.nodes[dice.randrange(2)::2])
    elif kind == "pause":
        cluster.signal(signal.SIGSTOP, *machines[machine]), time.sleep(nap), cluster.signal(signal.SIGCONT, *machines[machine])
    elif kind == "worker":
        for pid in cluster.family(node)[1:]:
            if dice.random() < 0.6:
                subprocess.run(["kill", "-9", str(pid)], capture_output=True, check=False)
    elif kind == "cut":
        others = [it for it in dice.choice([machines, machines, heads, cluster.nodes, some]) if it != machine]
        outward, inward = [no_dial(machine, it) for it in others], [no_dial(it, machine) for it in others]
        firewall(*dice.choice([outward, inward, outward + inward])), time.sleep(nap + 1), firewall()
    elif kind in ("reset", "lossy"):
        odds, action = (dice.choice([3, 10, 30]), "reject with tcp reset") if kind == "reset" else (dice.choice([20, 100]), "drop")
        firewall(f"meta mark != 0 meta l4proto tcp numgen random mod 1000 < {odds} {action}"), time.sleep(nap + 2), firewall()
    elif kind == "slow":
        subprocess.run(f"tc qdisc replace dev lo root tbf rate {dice.choice([500, 30000, 30000])}mbit burst 500k latency 100ms".split(), check=True)
    elif kind == "stall":
        pid = str(dice.choice(cluster.family(node)[:3]))
        subprocess.run(["kill", "-STOP", pid], capture_output=True, check=False), time.sleep(nap), subprocess.run(["kill", "-CONT", pid], capture_output=True, check=False)
    elif kind == "etcd":
        restart(machines[head][-1])
    elif kind == "refit":
        # Two nodes come back with each other's addresses.
        pair = dice.sample(cluster.nodes, 2)
        one, other = [cluster.commands[name] for name in pair]
        at = one.index("--listen") + 1
        one[at], other[at] = other[at], one[at]
        ports[pair[0]], ports[pair[1]] = ports[pair[1]], ports[pair[0]]
        restart(*pair)
    elif kind == "flood":
        if is_safe("--rack"):
            replace(*cluster.nodes[dice.randrange(2)::2])
    elif kind in ("term", "spot"):
        was_safe = kind == "spot" and is_safe()
        for name in some:
            cluster.running[name].terminate()
        start = time.time()
        if not until(lambda: all(cluster.running[name].poll() is not None for name in some), 40):
            note(**{"is": "note"}, promise="drain", why=f"{some} outlived the drain timeout")
        note(**{"is": "termed"}, some=some, took=time.time() - start)
        (replace if was_safe and time.time() < start + 24 else restart)(*some)
    elif kind in ("drain", "retire"):
        was_safe = kind == "retire" and is_safe()
        if all(call("drain", name, limit=25)[0] == 0 for name in some):
            if left := [it["name"] for it in listing("nodes") if it["name"] in some and it["threads"]]:
                note(**{"is": "note"}, promise="drain", why=f"{left} have threads after a drain")
            (replace if was_safe else restart)(*some)
        for name in some:
            insist("undrain", name)
    elif kind in ("wipe", "old", "forget"):
        machine = node if options.heads == 1 or kind == "forget" else machine
        if kind == "old":
            cluster.signal(signal.SIGSTOP, *machines[machine])
            for name in machines[machine]:
                subprocess.run(["cp", "-a", "--sparse=always", cluster.folder / name, cluster.folder / f"{name}.old"], capture_output=True, check=False)
            cluster.signal(signal.SIGCONT, *machines[machine]), time.sleep(nap)
        if is_safe():
            note(**{"is": "fault"}, kind="losing", machine=machine)
            cluster.kill(*machines[machine])
            if kind != "forget" or until(lambda: call("forget", node, limit=20)[0] == 0 or time.sleep(1), 12):
                for name in machines[machine]:
                    cluster.wipe(name)
                    if kind == "old":
                        (cluster.folder / f"{name}.old").rename(cluster.folder / name)
            cluster.start(*machines[machine]), time.sleep(2)
        for name in machines[machine]:
            shutil.rmtree(cluster.folder / f"{name}.old", ignore_errors=True)
    elif kind == "store":
        if dice.random() < 0.5:
            proxy.on_request = lambda _: error_reply(503, "SlowDown") if random.random() < 0.7 else None
        else:
            proxy.on_reply = lambda *_: random.random() < 0.6
        threading.Timer(nap + 4, proxy.behave).start()
    elif kind == "quota":
        limits = ["--max-threads", dice.choice([12, 30, "unlimited"]), "--max-memory", dice.choice(["150MiB", "300MiB"] if options.tight else ["6GiB", "unlimited"])]
        insist("tenant", "set", dice.choice(list(configs)), "--weight", dice.choice([1, 2, 5]), *limits, "--max-storage", dice.choice(["9GiB", "unlimited"]))
