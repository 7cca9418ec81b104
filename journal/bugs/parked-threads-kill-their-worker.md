# A healthy worker was killed while parked threads' pages were queued on a slow link

**How it showed.** Twelve threads were parked, and their pages followed one thread after another at 20 Mbit. After a minute the destination killed its worker, and all of them went back to their checkpoints.

**Found by.** An independent tester.

**Cause.** Each thread had 30 s, and a second for each MiB of its own, to get all its pages. That left out the threads ahead of it, and links slower than that.

**Fix.** For a thread that has started, the time begins afresh whenever pages come for any thread of its worker. So it is restored only if the pages stop.

**Test.** `tests/cases/state/parked-threads-kill-their-worker.py`.

**Cost.** A thread whose own source has stalled is restored later if other threads of its job are still getting pages on that node.
