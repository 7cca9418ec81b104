# A disk whose syncs took over 3 s never finished a seal or a first log

**How it showed.** With syncs of 4 s on one node, a crashed thread whose other copy was there was never restored. In a cluster of two, a new job that had read the clock never ended.

**Found by.** An independent test.

**Cause.** A seal and an append were each given up after 3 s. The retry needed a sync of its own, so it was late too. A thread with holders got out of that by a checkpoint, which has no deadline. A new one could not.

**Fix.** A call that has timed out is still listened for (`node::replicas::late_answers`). If it is answered, that holder has twice the time that it took, until it syncs a log in the usual time, or has been quiet for that long and a minute more.
A seal always uses that time. An append does only if there are too few other holders that have neither failed nor been late, so a slow disk is still left after 3 s where it can be.
A disk that hangs never answers, and so gains no time.

**Wrong first version.** The longer time simply ran out. An independent test stalled two disks for 22 s, and then hung one: a thread stood still for 30 s, where it had for 3 s (`past-stall-keeps-a-log-on-a-hung-disk.py`).

**Rejected, without being built.** Doubling the timeout at each failure would also wait longer for a hung disk, and hold a batch of restores meanwhile.
A checkpoint after a new thread's first late append would copy its whole heap on any busy host, and do nothing for seals.

**Cost.** The first two or three tries are still wasted. A disk that answers late and hangs at its next write is waited for twice as long as that answer took. No format changed.

**Test.** `slow-disk-never-lets-a-thread-be-restored.py` and `slow-disk-never-takes-a-new-thread.py` in `tests/cases/record`, and the test in `late_answers`.
The cases now wait 120 s in place of 40 s, since they must pass on a host whose own syncs take a second. They fail without the fix all the same.
