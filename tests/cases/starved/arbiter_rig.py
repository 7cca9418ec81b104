"""A node with an arbiter, and what its workers' kernel threads show of that."""
import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

from host_steal import STOLEN, WANTED, core_s
from kernel_shares import cpu_s
from rig import BIN, SCRATCH, Cluster

NOBODY = 65534
CORES = 2
NODES_CORES = sorted(os.sched_getaffinity(0))[:CORES]
IN_PROCESSES = (0, 1, 2)  # Columns of /proc/stat.


def arbitrated_node() -> Cluster:
    """It owns two cores, and has no privilege."""
    cluster = Cluster(nodes=1, cpus=CORES)
    cluster.commands["node0"] += ["--single-machine", "--arbiter"]
    cluster.wrappers["node0"] = ["taskset", "-c", ",".join(map(str, NODES_CORES))]
    if os.geteuid() == 0:
        cluster.commands["node0"][0] = shutil.copy(BIN, SCRATCH)
        subprocess.run(["chown", "-R", str(NOBODY), SCRATCH], check=True)
        cluster.wrappers["node0"] += ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
    return cluster


class Withheld:
    """What the host, and threads that are no part of this case, take from the node's cores. Counts from when it is made.

    Runners give way to any other thread, so the kernel takes their cores for idle, and runs its own threads there even if the suite
    has set those cores aside. Idle time is not excused, nor is any CPU that the cluster or the case uses, on whichever core."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cores_s, self._own_s = self._read()

    def _read(self) -> tuple[list[float], dict[int, float]]:
        own_s = {os.getpid(): time.process_time()}
        for pid in [pid for name in self._cluster.running for pid in self._cluster.family(name)]:
            with contextlib.suppress(OSError):
                own_s[pid] = cpu_s(pid)
        return [core_s(it, NODES_CORES) for it in (WANTED, STOLEN, IN_PROCESSES)], own_s

    def part(self) -> float:
        cores_s, own_s = self._read()
        wanted_s, stolen_s, used_s = (now - then for now, then in zip(cores_s, self._cores_s))
        others_s = max(0, used_s - sum(time_s - self._own_s.get(pid, 0) for pid, time_s in own_s.items()))
        print(f"The host withheld {stolen_s / wanted_s:.1%} of the CPU, and other threads took {others_s / wanted_s:.1%}.")
        return (stolen_s + others_s) / wanted_s


def workers(cluster: Cluster, job: str) -> list[int]:
    def is_its(pid: int) -> bool:
        try:
            return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[2:3] == [job]
        except OSError:
            return False

    return list(filter(is_its, cluster.family("node0")[1:]))


def needs_grants(cluster: Cluster, job: str) -> bool:
    """The arbiter pins a runner when it first grants it a core."""
    try:
        return any(len(os.sched_getaffinity(int(task))) == 1 for pid in workers(cluster, job) for task in os.listdir(f"/proc/{pid}/task"))
    except OSError:
        return False
