# A suspended rank's output stayed hidden, or was given up

**How it showed.** What a rank with `--cpus` had printed before a suspension was not shown until it ran again, and `cancel --force` lost it. A cancelled job gave up a suspended rank's last lines, since that rank had no room.

**Found by.** Independent tests.

**Cause.** A thread was dropped as soon as its checkpoint was confirmed. That is the very moment at which a wide rank may commit its output, and a coupled one may send it. Only a restore could then do so.

**Fix.** A paused thread whose capture has output says when that is stored and committed (`Event::OutputFlushed`). Its node waits for that, and records that the thread has nothing to deliver.
An ending job also [makes room](cancelled-job-runs-on-in-a-full-cluster.md) for a suspended thread that still has some, and waits for it while its holders can serve and no other job has that room.

**Options.** The leader could commit a wide rank's output when it hears of the suspension, but may not have all of it yet, and that does nothing for other ranks. Waiting without a limit would let a controller's
full disk, or a flood of output, keep an owner from its memory.

**Tests.** `tests/cases/wide/suspended-ranks-output-stays-hidden.py` and `record/suspended-ranks-last-lines-are-given-up.py`.

**Cost.** The suspension of a thread that has just printed takes a round trip to the controllers longer, and at most 5 s.

**What failed.** The wait before the suspension passed both cases, but not with every sync slowed to a second. The output then missed the 5 s, and the job still gave its notice. So the timer of 10 s now waits for such a restore.
That was not enough either: a suspended thread that a full node had handed back counted as cut short, though it had never run there.
Then any holder that was up was taken to suffice. An independent test left one down and restarted the other, and a cancel waited without limit (`record/cancel-waits-for-a-restore-that-cannot-come.py`).

**What is left.** Output that misses the 5 s is hidden until the restore, and is given up if that cannot come for 10 s.
