# A cancelled job never ended in a full cluster

**How it showed.** A job with files filled three nodes, lost one, and was cancelled. Its other ranks ran on for ever.

**Found by.** An independent test. Trying it with `--recovery job`, and with a suspension first, showed the second cause.

**Causes.** Room was made only for a thread that some node had handed back, and one whose birth fits nowhere is given to none. Room was also made only while the job caught up.
After that, threads that had delivered kept their memory, while others waited to be restored for their own delivery.

**Fix.** When placement finds no memory, the threads that the end waits for count as needing their birth's size (`Directory::note_lack_of_room`). During the delivery, a thread with files or one that was suspended
is awaited in the same way, and those whose stop is recorded are dropped for it. That is like a crash after their delivery. It is not done while any thread relies on a replay, which may need their mail.

**Tests.** `tests/cases/limits/cancelled-job-runs-on-in-a-full-cluster.py` and `cancelled-coupled-job-never-delivers-in-a-full-cluster.py`.

They wait 180 s for the end, where the first waited 30. It takes 5 s, but over 100 s if every sync takes a second, and the bug was a wait without end.

**Cost.** A dropped thread may be restored once more for nothing, if room comes before the job has ended.

**What is left.** An independent test gave the ranks mail, and files that were written since their checkpoints. Those that made way are then needed by the others' replay, and nobody makes way for them.
`cancelled-ring-never-ends-in-a-full-cluster.py` shows it, and is expected to fail. With `--recovery job` it hangs too, for a cause that was not traced.
