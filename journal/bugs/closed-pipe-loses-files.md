# Ctrl-C on `run | tee log` lost the job's files

**How it showed.** With no cluster configured, `tidewater run PROGRAM | tee log` was interrupted. The files that the job had written were gone, without a word. `| head` did the same.

**Found by.** A later independent audit.

**Cause.** When nobody read its output any more, `run` cancelled the job and left at once. It fetched nothing, and removed its private cluster with the only copy.
After Ctrl-C that was also a second cancel, which on any cluster gives up the replay and the checkpoint that make files safe.

**Fix.** `run` cancels its job at most once. After a closed pipe it waits for the end and fetches the files, as after Ctrl-C, and only then exits with 141.

**Test.** `tests/cases/promises/closed-pipe-loses-files.py`.

**Cost.** `run | head` now returns only when the job has stopped and its files are fetched.
