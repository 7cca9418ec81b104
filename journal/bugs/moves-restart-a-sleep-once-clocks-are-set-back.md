# Each move began a sleep again once clocks were set back

**How it showed.** After all machines' clocks went back an hour, a thread in `sleep(12)` that was moved every 6 s never woke.

**Found by.** An independent tester of moves and recovery.

**Cause.** The thread's clock ran on from the last time that it knew, which was the start of its sleep.

**Fix.** A capture notes the time. While a thread is on a node it keeps its own origin on the steady clock, which only rises. With the first change alone, the time before the first move was still slept twice.

**Test.** `tests/cases/continuity/moves-restart-a-sleep-once-clocks-are-set-back.py`.

**Cost.** None.
