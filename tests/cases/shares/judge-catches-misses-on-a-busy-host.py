#!/usr/bin/env python3
"""The judge of shares allows for the CPU that was taken from a machine, and for nothing else."""
from fair_share import Window
from rig import verdict


def is_fair(heavy, light, left, used=(1, 1, 1, 1), threads=8):
    nodes = [(1, (heavy + light) * it / sum(used)) for it in used]
    window = Window({"heavy": heavy, "light": light}, {"heavy": 3, "light": 1}, {"heavy": threads, "light": 8}, nodes, 6, left)
    return all(map(window.is_fair, window.due))


right = {
    "9% off on a quiet machine passes": is_fair(2.73, 1.09, 1),
    "11% short on a quiet machine fails": not is_fair(2.67, 1, 1),
    "11% over on a quiet machine fails": not is_fair(3, 1.11, 1),
    "time that was not made up passes": is_fair(2.1, 0.7, 0.7),
    "more than was taken fails": not is_fair(1.77, 0.7, 0.7),
    "ignored weights fail": not is_fair(2, 2, 0.7) and not is_fair(1.4, 1.4, 0.7),
    "an idle node fails": not is_fair(2.25, 0.75, 0.7, used=(1, 1, 1, 0)),
    "what threads cannot use may go to others": is_fair(2.1, 1.9, 0.7, threads=3),
    "cores with little left owe little": is_fair(1.35, 0.45, 0.3),
    "the excuse has a ceiling": not is_fair(1.62, 0.54, 0.6),
}
verdict(all(right.values()), "; ".join(f"it is not so that {it}" for it in right if not right[it]) or "each verdict was right")
