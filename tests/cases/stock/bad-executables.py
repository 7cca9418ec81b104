#!/usr/bin/env python3
"""A malformed executable, or one that is linked too low, gets a clear error, from `run` or from `execve`, and no damage to one ends its worker."""
import random

from stock_rig import HERE, SCRATCH, Cluster, expect, gcc, verdict


def executable(name: str, contents: bytes) -> str:
    (SCRATCH / name).write_bytes(contents)
    (SCRATCH / name).chmod(0o755)
    return name


good = gcc("uses-plugin.c", "bad/bin/good", HERE / "plugin.c").read_bytes()
gcc("uses-plugin.c", "bad/bin/fixed", HERE / "plugin.c", "-no-pie", "-Wl,-Ttext-segment=0x10000")
gcc("uses-plugin.c", "bad/bin/orphan", HERE / "plugin.c", "-Wl,--dynamic-linker=/no/loader")
executable("bad/bin/cut", good[:-20_000])
executable("bad/bin/circle", f"#!{SCRATCH}/bad/bin/circle\n".encode())
chance, mutants = random.Random(1), []
(SCRATCH / "mutants").mkdir()
for nth in range(60):
    mutant = bytearray(good)
    for at in chance.sample(range(16, 800), 6):
        mutant[at] = chance.choice([0, 1, 0x10, 0x7f, 0xff])
    mutants.append(SCRATCH / executable(f"mutants/{nth}", mutant))

with Cluster(nodes=2, cpus=1) as cluster:
    for name, at_once, status, later in [
        ("fixed", "fixed address", 126, "fixed address"),
        ("cut", "truncated", 126, "truncated"),
        ("orphan", "/no/loader", 127, "/no/loader"),
        ("circle", "too many scripts", 126, "Too many levels"),
    ]:
        expect(cluster, [f"bad/bin/{name}"], 125, err=at_once)
        expect(cluster, ["--image", "bad", "bash", "--", "-c", f"exec {name}"], status, err=later)
    expect(cluster, [executable("dos", b"#!/bin/sh\r\necho\r\n")], 125, err=r"/bin/sh\r")
    expect(cluster, ["--with", "no-such-command", "true"], 125, err="no-such-command")
    expect(cluster, ["--image", "absent", "true"], 125, err="absent")
    expect(cluster, ["--image", "dos", "true"], 125, err="Not a directory")
    for mutant in mutants:
        status, _, err = cluster.call("run", "--with", mutant, "env", "--", mutant)
        if status is None or "worker" in err:
            verdict(False, f"mutant {mutant.name} gave {status}: {err}")
    restored = sum(node["counters"]["threads_restored"] for node in cluster.listing("nodes"))
verdict(restored == 0, f"each was refused or ended by itself, and {restored} threads were restored")
