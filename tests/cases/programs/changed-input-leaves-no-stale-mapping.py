#!/usr/bin/env python3
"""A program changes a file of its user's that it has mapped. The mapping must show that, or else the job must fail and say why."""
from mapped_input import run_both
from rig import verdict

EXACT = ["updating", "updating shared", "updating stored", "updating truncated", "writable truncated", "appended", "shared unmapped",
         "private", "shared", "shared stored", "large appended", "large shared unmapped"]
outcomes = run_both(*EXACT, "large private", "large shared", "large shared stored", "writable")
wrong = {way: job for way, (native, job) in outcomes.items()
         if job[:2] != native[:2] and (way in EXACT or job[0] != 1 or "mapp" not in job[2] or len(job[1]) > 1)}
verdict(not wrong, f"these are wrong: {wrong}")
