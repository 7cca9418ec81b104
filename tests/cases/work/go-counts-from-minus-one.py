#!/usr/bin/env python3
"""The vDSO leaves every vector register alone, as Linux's does, on one core and on several.

Go keeps zeros in xmm15, and from 1.26 on it does not clear that again after `time.Now()`. A C program checks the other registers."""
import os
import shutil
import subprocess
from pathlib import Path

from rig import SCRATCH, Cluster, build, cannot_tell, skip, verdict

HERE = Path(__file__).parent

shutil.which("go") or skip("there is no go")
in_go = SCRATCH / "counts-after-the-clock"
settings = {"GOCACHE": str(SCRATCH / "go"), "GOPATH": str(SCRATCH / "go"), "GOTOOLCHAIN": "local", "GOPROXY": "off", "CGO_ENABLED": "0"}
subprocess.run(["go", "build", "-o", in_go, HERE / "counts-after-the-clock.go"], env=os.environ | settings, check=True)
wanted = {in_go: "200100000 bases, 0 gaps\n", build(HERE / "clock-spoils-a-register.c"): "0 readings changed a register\n"}
for program, out in wanted.items():
    subprocess.check_output([program], text=True) == out or cannot_tell(f"{program.name} is wrong natively too")
with Cluster(nodes=2, cpus=2) as cluster:
    for program, out in wanted.items():
        for options in [], ["--cpus", 2]:
            answer = cluster.call("run", *options, program)
            answer[:2] == (0, out) or verdict(False, f"{program.name} with {options} gave {answer}")
verdict(True, "both programs gave their native answers")
