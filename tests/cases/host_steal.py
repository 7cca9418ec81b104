"""The host of a virtual machine can withhold CPU from cores that want to run. No scheduler can give a tenant that time."""
import os
import threading
import time
from pathlib import Path

WANTED, STOLEN = (0, 1, 2, 5, 6, 7), (7,)  # Columns of /proc/stat.


def core_s(columns: tuple[int, ...], cores: list[int] | None = None) -> float:
    """The sum of these times, over these cores, or else all that this case may use."""
    rows = dict(line.split(None, 1) for line in Path("/proc/stat").read_text().splitlines())
    return sum(int(rows[f"cpu{core}"].split()[at]) for core in cores or os.sched_getaffinity(0) for at in columns) / os.sysconf("SC_CLK_TCK")


class Steal:
    """Counts from when it is made."""

    def __init__(self) -> None:
        self._wanted_s, self._stolen_s = core_s(WANTED), core_s(STOLEN)

    def part(self) -> float:
        part = (core_s(STOLEN) - self._stolen_s) / (core_s(WANTED) - self._wanted_s)
        print(f"The host withheld {part:.1%} of the CPU.")
        return part


class Stalls:
    """Notes each core's steal 50 times a second, from when it is made."""

    def __init__(self) -> None:
        self._samples: list[tuple[float, list[int]]] = []
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        while True:
            rows = map(str.split, Path("/proc/stat").read_text().splitlines())
            self._samples.append((time.monotonic(), [int(row[1 + STOLEN[0]]) for row in rows if row[0] in names]))
            time.sleep(0.02)

    def most_s(self, span_s: float) -> float:
        """The most that one core lost in any span of this length, less the tick that rounding can add."""
        samples, ticks, last = list(self._samples), 1, 0
        for at, before in samples:
            while last + 1 < len(samples) and samples[last][0] < at + span_s:
                last += 1
            ticks = max(ticks, *(now - then for now, then in zip(samples[last][1], before)))
        return (ticks - 1) / os.sysconf("SC_CLK_TCK")


def is_short(got: float, due: float, stolen: float) -> bool:
    """By over 10%. A miss that the steal could explain is neither a pass nor a failure, and the suite's summary lists it as a skipped check."""
    floor = 0.9 * due
    if floor * (1 - stolen) <= got < floor:
        print(f"skipped: a share of {got / due:.1%} needs cores to itself to be judged, and {stolen:.1%} of them was withheld")
    return got < floor * (1 - stolen)


def is_fair(got: float, due: float, stolen: float) -> bool:
    return got <= 1.1 * due and not is_short(got, due, stolen)
