#!/usr/bin/env python3
"""A job rebuilds a static program and rewrites a table. Jobs that run after it must run the new program and get the new table as `--stdin`, or fail."""
import subprocess

from change_rig import WORK, write
from rig import Cluster, verdict

write({"table": "old\n"})
for name, says in ("solver", "old"), ("built", "new"):
    subprocess.run(["gcc", "-static-pie", "-xc", "-", "-o", WORK / name], input=f'#include <stdio.h>\nint main() {{ puts("{says}"); }}', text=True, check=True)
(WORK / "alias").symlink_to("solver")
with Cluster(nodes=2, cpus=1) as cluster:
    first = cluster.detach("--input=.", "--with=cp", "sh", "--", "-c", "cp built solver; echo new > table", cwd=WORK)
    ways = ["./solver"], ["./alias"], ["--with=sh", "./solver"], ["--stdin=table", "cat"]
    answers = {" ".join(words): cluster.call("run", f"--after={first}", "--output-dir=../out", *words, cwd=WORK) for words in ways}
verdict(all(it[:2] == (0, "new\n") or (it[0] == 125 and not it[1]) for it in answers.values()), f"{answers}")
