# A job that was suspended in a replay lost lines

**How it showed.** A crash took a line that was logged but not stored. The job was suspended before its replay printed that again, and then cancelled. The line was missing, with no notice.

**Found by.** An independent tester of the record of requests.

**Cause.** A suspended thread is restored for its job's end only if it has output left, and that left out the lines in its log.

**Fix.** Those count too.

**Test.** `tests/cases/promises/suspension-in-a-replay-loses-lines.py`.

**Cost.** Such a job's end waits for a restore.
