# With `--cpus`, a program that had crashed ran on, and could succeed

**How it showed.** One OS thread had a fault, or called `_exit(3)`, while another's `write` waited for room. The rest ran on, wrote a result and returned 0, and the job succeeded.

**Found by.** An independent test.

**Cause.** The end of a process waits for the locks like any step. Nothing stopped the other fibres meanwhile, and whichever exit was picked first gave the status.

**Fix.** An ending that is put aside is recorded in order, in the thread's record. It takes the fibres that it will end off their vCPUs, and they block at their next step unless they hold a lock. A later signal does not change its status.

**Options.** Ending at once would abandon a call that holds a lock, and its request to the node. `Life::Killed` holds only a signal, and lets a call that was put aside begin. Finding the ending among the unfinished steps needs no new state, but two endings would then halt each other.

**Test.** `tests/cases/wide/fault-is-overtaken-by-a-later-exit.py`. Its first form slept for 30 ms after the death, which a busy host could have failed, so it computes instead.

**Cost.** A look at an empty list in each step. A call that has begun still finishes, so a dead program's last write is whole.
