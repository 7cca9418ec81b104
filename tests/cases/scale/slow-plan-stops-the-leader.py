#!/usr/bin/env python3
"""One-thread jobs are submitted until twelve small nodes are full and some hundreds wait. However long a plan then takes,
heartbeats must not queue behind plans: no healthy node may lose its lease, and another tenant must carry on.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *
from concurrent.futures import ThreadPoolExecutor

program = build(Path(__file__).with_name("idler.c"))


def submit(_):
    return time.time() < end and cluster.call("run", "--detach", program, limit=10)[0] == 0


def saves():
    status, out, _ = cluster.call("logs", job, limit=20)
    return out.count("saved") if status == 0 else None


def leader_cpu_s():
    return sum(map(int, Path(f"/proc/{cluster.running['head0'].pid}/stat").read_text().split()[13:15])) / 100


with Cluster(nodes=12, memory="192MiB") as cluster:
    cluster.call("tenant", "add", "bystander")
    config = SCRATCH / "bystander.toml"
    config.write_text(cluster.call("tenant", "token", "bystander", "--config")[1])
    job = cluster.detach(program, "--", "save", config=config)
    if not until(saves, 20):
        cannot_tell("the other tenant's job did not start")
    end = time.time() + 30
    with ThreadPoolExecutor(24) as pool:
        accepted = sum(pool.map(submit, range(1500)))

    time.sleep(10)
    before, began, began_cpu_s = saves(), time.time(), leader_cpu_s()
    time.sleep(15)
    busy, after = (leader_cpu_s() - began_cpu_s) / (time.time() - began), saves()
    taken = 0 if None in (before, after) else after - before
    lapses = sum(cluster.log(name).count(words) for name in cluster.nodes for words in ("lease lapsed", "has expired"))
    verdict(taken >= 50 and lapses == 0, f"well after the last of {accepted} jobs was accepted, the leader uses {busy:.2f} cores, and the other tenant "
                         f"took {taken} checkpoints in 15 s, where about 140 are usual; {lapses} leases were renewed late or lost")
