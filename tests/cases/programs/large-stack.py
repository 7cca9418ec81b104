#!/usr/bin/env python3
"""A program uses more than 16 MiB of stack: without asking, after `setrlimit`, in a pthread, and under OpenMP. Each must finish, even with little memory to spare.
One that needs more than a stack has room for must finish once it is linked as its error says."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

SOURCE = Path(__file__).with_name("large-stack.c")
with Cluster(nodes=2) as cluster:
    def check(wanted, *words):
        status, out, err = cluster.call("run", *words)
        if (status, out) != (0, wanted):
            verdict(False, f"{words[-2:]} gave the status {status} and {out!r}. {err.strip()[:200]}")

    program = build(SOURCE, "-fopenmp")
    for how in ["pthread", "raised", "plain"]:
        check("100\n", "--memory", "104MiB", program, "--", how, 100)
    check("40\n40\n", "--env", "OMP_STACKSIZE=48M", program, "--", "openmp", 40)

    status, _, err = cluster.call("run", build(SOURCE, "-fno-stack-clash-protection"), "--", "plain", 1036)
    if status != 139 or "-z,stack-size" not in err:
        verdict(False, f"too large a stack gave the status {status}. {err.strip()[:200]}")
    check("1036\n", build(SOURCE, "-fno-stack-clash-protection", f"-Wl,-z,stack-size={1040 << 20}"), "--", "plain", 1036)
verdict(True, "all finished")
