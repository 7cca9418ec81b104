#!/usr/bin/env python3
"""Two ranks swap 1100 MiB by MPI_Sendrecv_replace, on nodes with memory to spare. That is more than a rank may usually have sent and unreceived,
but the call exists so that this cannot deadlock, and it must finish. Takes 5 GiB of memory.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program = build(pathlib.Path(__file__).with_name("exchange.c"))
with Cluster(nodes=2, cpus=1, memory="16GiB") as cluster:
    def swap(mib, limit):
        began = time.time()
        status, out, err = cluster.call("run", "--checkpoint-every", "never", "--recovery", "job", "-n", 2, program, "--", "replace", mib, limit=limit)
        print(f"{mib} MiB: status {status} after {time.time() - began:.0f} s\n{out}{err}")
        return status, time.time() - began

    status, seconds = swap(900, 120)
    if status != 0:
        cannot_tell("even 900 MiB failed")
    status, seconds = swap(1100, max(60, 5 * seconds))
    verdict(status == 0, f"1100 MiB gave status {status} (None is a hang) after {seconds:.0f} s")
