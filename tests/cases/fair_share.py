"""Judges tenants' CPU against what the machine had to give. On a quiet machine each must be within 10% of its due.

The CPUs to share are the lesser of what the nodes offer and what their cores had left, and a thread is due at most what a core had left.

One known bug is excused: nodes make up only some of the time that was taken (shares/taken-time-is-not-made-up.py).
A tenant may be short for that by the part that was taken as well, but by MOST_EXCUSED at most, and only while no node stands idle."""
import contextlib
import os
import time
from dataclasses import dataclass
from pathlib import Path

from host_steal import STOLEN, WANTED, core_s

LIMIT, MOST_EXCUSED = 0.1, 0.45
IN_PROCESSES = (0, 1, 2)  # Columns of /proc/stat.


def family_cpu_s(root: int) -> float:
    """Of a process and all its descendants, with those that have ended."""
    pids, ticks = [root], 0
    for pid in pids:
        with contextlib.suppress(OSError):
            ticks += sum(map(int, Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15]))
            for task in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    pids += map(int, Path(f"/proc/{pid}/task/{task}/children").read_text().split())
    return ticks / os.sysconf("SC_CLK_TCK")


def counters(root: int) -> dict[str, float]:
    """Seconds, summed over this process's cores. `others` are those of processes outside the family of `root`."""
    return {"all": time.monotonic() * len(os.sched_getaffinity(0)), "wanted": core_s(WANTED), "stolen": core_s(STOLEN),
            "others": core_s(IN_PROCESSES) - family_cpu_s(root)}


def part_left(grown: dict[str, float]) -> float:
    """What a core had left for a thread that always wanted it, given by how much the `counters` grew."""
    return (1 - grown["stolen"] / grown["wanted"]) * (1 - max(0, grown["others"]) / grown["all"])


class Taken:
    """Counts from when it is made."""

    def __init__(self) -> None:
        self._before = counters(os.getpid())

    def part_left(self) -> float:
        left = part_left({name: now - self._before[name] for name, now in counters(os.getpid()).items()})
        print(f"The host and other programs took {1 - left:.1%} of each core.")
        return left


@dataclass
class Window:
    """All are mean CPUs. `nodes` has what each offers, and what its workers used."""

    got: dict[str, float]
    due: dict[str, float]
    threads: dict[str, float]
    nodes: list[tuple[float, float]]
    cores: int
    left: float

    def owed(self) -> dict[str, float]:
        """What is left is divided in proportion to the dues, and what a tenant's threads cannot use goes to the others."""
        weights, owed = sum(self.due.values()), {}
        cpus = weights * min(1, self.cores * self.left / sum(offer for offer, _ in self.nodes))
        for tenant in sorted(self.due, key=lambda it: self.threads[it] / self.due[it]):
            owed[tenant] = min(self.threads[tenant] * self.left, cpus * self.due[tenant] / weights)
            cpus, weights = cpus - owed[tenant], weights - self.due[tenant]
        return owed

    def is_kept(self, tenant: str) -> bool:
        return abs(self.got[tenant] / self.owed()[tenant] - 1) <= LIMIT

    def is_excused(self, tenant: str) -> bool:
        owed, due = self.owed()[tenant], self.due[tenant]
        least = min((1 - LIMIT) * owed, max(self.left - LIMIT, 1 - MOST_EXCUSED) * due)
        is_any_idle = any(used < offer * self.left / 2 for offer, used in self.nodes)
        return not is_any_idle and least <= self.got[tenant] <= (1 + LIMIT) * max(owed, due)

    def is_fair(self, tenant: str) -> bool:
        return self.is_kept(tenant) or self.is_excused(tenant)

    def describe(self, tenant: str) -> str:
        got, owed = self.got[tenant], self.owed()[tenant]
        return f"{tenant} got {got:.2f} of {owed:.2f} CPUs ({got / owed - 1:+.0%})"

    def report_excuse(self, tenant: str) -> None:
        if not self.is_kept(tenant) and self.is_excused(tenant):
            print(f"KNOWN {self.describe(tenant)}, while {1 - self.left:.0%} of each core was taken")

    def judge(self) -> tuple[bool, str]:
        for tenant in self.due:
            self.report_excuse(tenant)
        return all(map(self.is_fair, self.due)), "; ".join(map(self.describe, self.due))
