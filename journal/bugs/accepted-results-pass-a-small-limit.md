# Results that had been accepted still passed a small limit

**How it showed.** A lone thread's job failed at its delivery if it had printed a log first, had thousands of long names, or had set a file's length before writing it.

**Found by.** An independent tester of [the first fix](file-written-until-a-small-limit-is-lost.md).

**Cause.** That fix counted only the bytes that `write` added, and asked the leader only once they passed all that had been free.

**Fix.** Printed output, names, gaps and growth by `ftruncate` count too. A thread asks from half of that room on, and again each time that it has used half of the rest.

**Test.** `tests/cases/files/accepted-results-pass-a-small-limit.py`.

**Cost.** About twenty more calls to the leader for a thread that fills its limit. `ftruncate` can fail with `EDQUOT`, and a file past 32 MiB stops up to 1 MiB short of the limit.
