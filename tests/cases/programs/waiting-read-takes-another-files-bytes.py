#!/usr/bin/env python3
"""A Java program drains a child's output in a thread, destroys the child when it is late, and then counts a file's lines.

`destroy` closes the pipe, and the file gets its number. On Linux the waiting `read` keeps the pipe, and sees its end.
As a job, that `read` starts again on the file and takes 8 KiB of it, so the count is short, with status 0 and no notice.
"""
import shutil
import subprocess
from pathlib import Path

from as_job import run
from rig import SCRATCH, skip, verdict

if not shutil.which("javac"):
    skip("there is no JDK")
home = Path(shutil.which("javac")).resolve().parent.parent
subprocess.run([home / "bin/javac", "-d", SCRATCH, Path(__file__).with_name("CountLines.java")], check=True)
status, out, err = run([home / "bin/java", "-cp", ".", "CountLines"],
                       ["--image", home, "--with", "sleep", "--input", "CountLines.class"], limit=150)
verdict((status, out.split()) == (0, ["1000000"] * 5), f"a file of 1000000 lines was counted as {out.split()}, with status {status}")
