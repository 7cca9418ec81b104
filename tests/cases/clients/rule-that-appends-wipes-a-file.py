#!/usr/bin/env python3
"""A Snakemake rule appends a line to the lab's `notes.txt`, and the workflow is run with the profile.

Rules need no change (D10), so the file should gain a line. But the job starts without that file, makes a new one, and the profile
fetches it with `--overwrite`. The user's earlier lines are gone, and Snakemake succeeds.
CONTROL=1 leaves out the append.
"""
# Expected to fail.
from client_rig import CONTROL, workflow_as_native

append = "" if CONTROL else "; echo 'sample 7 done' >> notes.txt"
workflow_as_native({"notes.txt": "a year of notes\n", "Snakefile": f'''
rule count:
    output: "count.txt"
    shell: "echo 7 > {{output}}{append}"
'''}, "count.txt", "notes.txt", may_fail=True)
