#!/usr/bin/env python3
"""MPI_Get_elements must count a pair such as MPI_DOUBLE_INT as two elements, MPI_Pack_size must answer MPI_UNDEFINED for 4.8 GB,
a receive must leave status.MPI_ERROR alone, and datatypes that the standard makes synonyms must compare equal.
"""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent.parent)); from rig import *

program, wrong = build(pathlib.Path(__file__).with_name("numbers.c")), []
for call in ("elements", "pack-size", "error-field", "synonym"):
    got, want = subprocess.check_output([program, call], text=True, timeout=30).split()
    if got != want:
        wrong.append(f"{call} is {got}, not {want}")
verdict(not wrong, "; ".join(wrong) or "all are as the standard says")
