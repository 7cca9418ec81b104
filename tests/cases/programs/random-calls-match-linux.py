#!/usr/bin/env python3
"""Seeded random sequences of calls, with pthreads and forks, must get the same answers in a job as natively on a tmpfs.

SEEDS sets how many each family has."""
import os
import subprocess
import tempfile
from itertools import zip_longest

from as_job import compile_c
from rig import Cluster, verdict

SEEDS = int(os.environ.get("SEEDS", "150"))


def first_difference(found, wanted):
    pairs = enumerate(zip_longest(found.splitlines(), wanted.splitlines()))
    return next(f"seed {wanted.split()[0]}, line {nth}: {ours!r} for {theirs!r}" for nth, (ours, theirs) in pairs if ours != theirs)


wrong = []
with Cluster(nodes=2, cpus=1) as cluster:
    for first, flags in [(0, []), (SEEDS, ["-fPIE", "-static-pie"])]:
        program = compile_c("random-calls.c", *flags)
        for family in ["names", "files", "pipes", "signals", "mappings"]:
            words = [family, str(first), str(SEEDS)]
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                native = subprocess.check_output([program, folder, *words], text=True, stdin=subprocess.DEVNULL)
            status, out, err = cluster.call("run", program, "--", "/tmp", *words, limit=180)
            wrong += [f"{family} has status {status} and {err!r}"] * ((status, err) != (0, ""))
            pairs = zip_longest(out.split("seed "), native.split("seed "), fillvalue="")
            wrong += [f"{family}, {first_difference(*pair)}" for pair in pairs if pair[0] != pair[1]]
print(*wrong, sep="\n")
verdict(not wrong, f"{len(wrong)} sequences differ: {wrong[:1]}")
