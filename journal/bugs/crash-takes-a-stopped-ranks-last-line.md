# A crash takes a stopped rank's last line

**How it showed.** A rank printed why its job must fail, and told another, which exited. Its node restarted before the line was stored. The line is missing, and `wait` says that some may be.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** A rank's message does not wait for its earlier lines, and the log does not say how far a replay must go to print them again.

**What was tried.** Ranks were given the children's rule, that lines are stored before the next message leaves. The case then passed. But 2,000 round trips with a line before each took 7 s instead of 0.14 s. A job that recovers as a whole made 124 of them in 25 s, where all had taken 0.11 s, probably since each line waits for a round. An MPI job that prints each step would hardly run, so the change was dropped and the bug is open.

**Test.** `tests/cases/promises/crash-takes-a-stopped-ranks-last-line.py`, which is expected to fail.
