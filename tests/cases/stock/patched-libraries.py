#!/usr/bin/env python3
"""A program loads and unloads libraries, writes to their code and constants, and executes itself, while it is moved and killed.
A node's scans pass over shared code, so a page of it that became writable in place would be left out of checkpoints."""
from stock_rig import SCRATCH, compare, gcc, mixed_cluster, verdict

program = gcc("loads.c", "loads")
gcc("plugin.c", "lib/plain.so", "-shared")
gcc("plugin.c", "lib/spread.so", "-shared", "-Wl,-z,max-page-size=0x200000")
gcc("plugin.c", "lib/nested.so", "-shared", "-DNESTED", "-Wl,-z,execstack")
with mixed_cluster(cpus=0.5) as cluster:
    compare(cluster, ["--image", "lib"], [program, SCRATCH / "lib", 10], ["sums"])
    compare(cluster, ["--input", "lib"], [program, "lib", 5], ["sums"])
verdict(True, "shared and copied libraries both gave the native sums")
