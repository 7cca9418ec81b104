#!/usr/bin/env python3
# Writes gigabytes.
"""Python uses numpy, a pool of processes, a subprocess and an alarm as it does natively, while it is moved and killed.
This installs conda-forge's, which is position-independent, unless PYTHON_ENVIRONMENT names a folder that has one."""
import os
import shutil
import subprocess
from pathlib import Path

from stock_rig import SCRATCH, compare, mixed_cluster, skip, verdict

PROGRAM = """
import hashlib, multiprocessing, os, signal, sqlite3, subprocess, sys, time
import numpy

def power(seed):
    matrix = numpy.random.default_rng(seed).integers(0, 9, (150, 150)).astype(float)
    return int((matrix @ matrix @ matrix).sum())

def ring(*_):
    raise TimeoutError

signal.signal(signal.SIGALRM, ring)
table = numpy.memmap("table.bin", numpy.int64, "w+", shape=(16, 8))
base = sqlite3.connect("sums.db")
base.executescript("pragma journal_mode = wal; create table sums (value)")
for turn in range(16):
    with multiprocessing.get_context("fork").Pool(2) as pool:
        table[turn] = pool.map(power, range(8 * turn, 8 * turn + 8))
    with base:
        base.execute("insert into sums values (?)", [int(table[turn].sum())])
    asked = "import sqlite3; print(sqlite3.connect('sums.db').execute(input()).fetchall())"
    print(subprocess.check_output([sys.executable, "-c", asked], input=b"select sum(value) from sums"))
    print(hashlib.sha256(numpy.sort(numpy.random.default_rng(turn).integers(0, 1 << 40, 2_000_000))).hexdigest(), flush=True)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.05)
        time.sleep(1000)
    except TimeoutError:
        print("rang", flush=True)
base.close()
os.remove("sums.db")  # The job would otherwise find the native run's.
"""

os.environ["OPENBLAS_NUM_THREADS"] = "1"
environment = Path(os.environ.get("PYTHON_ENVIRONMENT", SCRATCH / "environment"))
if not environment.exists():
    words = ["micromamba", "create", "-qy", "-p", environment, "-c", "conda-forge", "python=3.12", "numpy"]
    if not shutil.which("micromamba") or subprocess.run(words, check=False, capture_output=True).returncode:
        skip("micromamba is absent, or could not install Python")
with mixed_cluster(cpus=0.5) as cluster:
    compare(cluster, ["--image", environment], [environment / "bin/python", "-c", PROGRAM], ["table.bin"])
verdict(True, "Python's output and file are those of a native run")
