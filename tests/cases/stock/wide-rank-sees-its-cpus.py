#!/usr/bin/env python3
"""With --cpus 3, every way of counting CPUs gives 3. Without it, each still gives 1."""
import shutil

from stock_rig import HERE, SCRATCH, Cluster, expect, gcc, verdict

gcc("count-cpus.c", "count-cpus", "-fopenmp")
shutil.copy(HERE / "CountCpus.java", SCRATCH)
script = """nproc; grep -c ^processor /proc/cpuinfo; grep -c '^cpu[0-9]' /proc/stat; ./count-cpus
cat /sys/devices/system/cpu/{online,cpu2/topology/thread_siblings_list} 2> /dev/null; grep Cpus_allowed_list /proc/self/status; true"""
with Cluster(nodes=2, cpus=3, memory="4GiB") as cluster:
    expect(cluster, ["--cpus", 3, "bash", "--", "-c", script], 0, "3\n3\n3\n3 3 3\n0-2\n2\nCpus_allowed_list:\t0-2\n")
    expect(cluster, ["bash", "--", "-c", script], 0, "1\n1\n1\n1 1 1\n")
    if shutil.which("javac"):
        expect(cluster, ["--cpus", 3, "java", "--", "-Xmx256m", "CountCpus.java"], 0, "3 12888890\n", "socket")
verdict(True, "the shell's tools, the C library, OpenMP and Java agree")
