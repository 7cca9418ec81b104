#!/usr/bin/env python3
# Runs alone.
# Needs root.
"""A node that offers all its cores must have the kernel divide them, with none left idle, as an ordinary user in a cgroup that
was delegated to it. It must leave no cgroup behind, even after SIGKILL and a restart. Root is needed only to delegate."""
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import time

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent))
from kernel_shares import mean_cpus, submit
from rig import BIN, SCRATCH, Cluster, build, skip, until, verdict

NOBODY = 65534
first_version = pathlib.Path("/sys/fs/cgroup/cpu")
delegated = (first_version if first_version.is_dir() else first_version.parent) / SCRATCH.name
try:
    delegated.mkdir()
except OSError as error:
    skip(f"cannot make a cgroup: {error}")


def cgroups():
    return sorted(str(path.relative_to(delegated)) for path in delegated.rglob("*") if path.is_dir())


def check():
    if not any((delegated / file).exists() for file in ["cpu.shares", "cpu.weight"]):
        skip("cgroups have no cpu controller here")
    program = build(pathlib.Path(__file__).with_name("loads.c"))
    cluster = Cluster(nodes=1, cpus=2)
    cluster.commands["node0"][0] = shutil.copy(BIN, SCRATCH)
    cluster.commands["node0"] += ["--single-machine", "--cgroups"]
    subprocess.run(["chown", "-R", str(NOBODY), delegated, SCRATCH], check=True)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    cluster.wrappers["node0"] = ["sh", "-c", f'echo $$ > {delegated}/cgroup.procs && exec "$@"', "sh", "taskset", "-c", cores,
                                 "setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    with cluster:
        jobs = {name: submit(cluster, program, name, weight, 8, "spin", 1) for name, weight in [("heavy", 4), ("light", 1)]}
        time.sleep(3)
        got = mean_cpus(cluster, jobs, 6)
        if abs(got["light"] / sum(got.values()) / 0.2 - 1) > 0.05 or sum(got.values()) < 1.9:
            verdict(False, f"of 1.6 and 0.4 CPUs, the tenants got {got}")
        said = cluster.call("doctor")[1]
        if f"pid {cluster.running['node0'].pid} has the kernel keep shares" not in said:
            verdict(False, f"doctor does not say that the kernel keeps shares: {said}")

        killed = cluster.running.pop("node0")
        killed.kill()
        killed.wait()
        left = cgroups()
        cluster.start("node0")
        if not left or not until(lambda: not set(left) & set(cgroups()) and len(cgroups()) == len(left), 30):
            verdict(False, f"the killed node left {left}, and after a restart there are {cgroups()}")
        cluster.running["node0"].send_signal(signal.SIGINT)
        cluster.running.pop("node0").wait()
        verdict(not cgroups(), f"the tenants got {got}, and the stopped node left the cgroups {cgroups()}")


try:
    check()
finally:
    for name in [*reversed(cgroups()), ""]:
        (delegated / name).rmdir()
