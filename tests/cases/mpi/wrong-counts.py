#!/usr/bin/env python3
# Expected to fail.
"""Three calls succeed with a number that the standard rules out. MPI_Get_elements counts a pair such as MPI_DOUBLE_INT as one element
and not two, MPI_Pack_size wraps 4.8 GB to 505 MB instead of answering MPI_UNDEFINED, and a receive overwrites status.MPI_ERROR.
And datatypes that the standard makes synonyms, such as MPI_LONG_LONG and MPI_LONG_LONG_INT, compare unequal.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, wrong = build(pathlib.Path(__file__).with_name("numbers.c")), []
for call in ("elements", "pack-size", "error-field", "synonym"):
    done = subprocess.run([program, call], capture_output=True, text=True, timeout=30)
    if done.returncode == 0:  # A clear error is no wrong answer.
        got, want = done.stdout.split()
        if got != want:
            wrong.append(f"{call} is {got}, not {want}")
verdict(not wrong, "; ".join(wrong) or "all are as the standard says")
