# Runs in the background skipped lines of a list

**How it showed.** `while read x; do tidewater run ... & done < list` ran 4 of 40 jobs, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** `run` read the file and sought back, on the offset that the shell shares.

**Fix.** It reads at explicit offsets. Doing so only for an inherited file failed in 6 of 10 tries, since the shell's own standard input is another during a builtin's redirection. So it holds for every file.

**Test.** `tests/cases/clients/background-runs-skip-a-lists-lines.py`, `tests/cases/clients/runs-side-by-side-share-an-input.py`.

**Cost.** The copy goes through user space.
