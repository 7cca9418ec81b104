# Jobs computed from a damaged copy of an input

**How it showed.** One bit flipped in a node's copy of an input between two jobs. The second printed a wrong sum and succeeded. If the copy was deleted instead, every job that used it there failed, with a reason that blamed the program.

**Cause.** A node checked each file once, and believed it for as long as the file was in use and half an hour more.

**Fix.** A job begins to use a file only after a check that began after it asked, and jobs that ask together share one check. Files in use are read back about once a minute, or at 16 MiB/s if that is slower. A job whose file is found damaged while in use fails, because nobody can tell which of its checkpoints were computed from the damage. A worker that finds a file missing has it fetched again.

One gap is left. Damage that appears under a running job is missed if the job leaves the node before the next reading.

**Test.** `tests/cases/control/cached-input-rots.py`. `tests/cases/control/input-rots-in-a-short-job.py` shows the gap.

**Cost.** A node hashes a job's program and inputs whenever the job comes to it, which takes about half a second for each gigabyte that is in memory.
