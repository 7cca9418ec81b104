#!/usr/bin/env python3
"""A folder has two links and one for each folder in it, however many names lie below it, and whether they are inputs or the thread's own."""
from as_job import run, shipping, write
from rig import SCRATCH, verdict

for nth in range(100):
    (SCRATCH / f"data/{nth % 10}/inner").mkdir(parents=True, exist_ok=True)
    write(f"data/{nth % 10}/inner/{nth}", "1\n")
    write(f"data/file{nth}", "1\n")
script = "stat -c %h data; mkdir -p own/{1..100}/a data/{5..14}/a data/1.5; echo > data/new; stat -c %h own data; rmdir data/14{/a,}; stat -c %h data"
status, out, err = run(["bash", "-c", script], ["--input", "data", *shipping("stat", "mkdir", "rmdir")])
verdict((status, out.split()) == (0, ["12", "102", "18", "17"]), f"status {status}; the counts were {out.split()}. {err}")
