#!/usr/bin/env python3
"""Calls on waited-for descriptors, sockets, folders, mappings and /proc give a job what they give natively, with no notice."""
import subprocess
import tempfile

from as_job import compile_c
from rig import Cluster, verdict

wrong = {}
with Cluster(nodes=2, cpus=1, memory="2GiB") as cluster:
    for flags in ([], ["-fPIE", "-static-pie"]):
        program = compile_c("as-on-linux.c", "-w", *flags)
        for way in subprocess.check_output([program], text=True).split():
            with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
                want = subprocess.run([program, way, folder], capture_output=True, text=True, check=True).stdout
            status, out, err = cluster.call("run", program, "--", way)
            if (status, out, err) != (0, want, ""):
                wrong[way] = status, err, [pair for pair in zip(out.splitlines(), want.splitlines()) if pair[0] != pair[1]]
verdict(not wrong, f"these differ, with the job's line first: {wrong}")
