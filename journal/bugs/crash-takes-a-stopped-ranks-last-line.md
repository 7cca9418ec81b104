# A crash takes a stopped rank's last line

**How it showed.** A rank printed why its job must fail, and told another, which exited. Its node restarted before the line was stored. The line was missing, and `wait` said that some may be.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** A rank's message did not wait for its earlier lines, and a copy that is restored after the stop does not run.

**What failed.** Ranks were given the children's rule, that lines are stored before the next message leaves. A job that recovers as a whole then made 124 round trips in 25 s, since each line waits for a round. Mail also stopped with the controllers.

**Fix.** Lines that are not yet stored go in the rank's log before its next message, and a stopped copy prints them from there (`thread_io/last_lines.rs`). A job that recovers as a whole logs them at each round, for which a failure waits anyway.

**Test.** `tests/cases/promises/crash-takes-a-stopped-ranks-last-line.py`, with both kinds of recovery.

**Cost.** While a job recovers thread by thread, a message after a printed line waits for the log, as one does after a reading of the clock. The log has a new kind of entry. These are whole runs of 2,000 round trips with a flushed line before each, on a busy machine:

| recovery | before | now |
|---|---|---|
| `job` | 0.2 s | 0.2 s |
| the default, which soon changes to `job` | about 0.2 s | 2.3 s |
| `thread` | 0.2 s | 6 to 9 s |

**What is left.** A round cannot wait for room in a log that is half full, so it logs no lines then.
