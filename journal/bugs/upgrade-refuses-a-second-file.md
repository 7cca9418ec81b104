# After an upgrade, chunks on their way to the disks counted twice

**How it showed.** Under a limit of 80 MiB, a job of 0.3.0 wrote 60 MiB, and was refused 7 to 13 MiB into a second file of 15.

**Found by.** An independent test.

**Cause.** Up to 16 flushes are under way. Their chunks stay in the thread's forecast until it collects the answers, which it does only when it needs the frames. The leader counts them as soon as they are stored.
Why 0.3.0 itself passes the case was not traced.

**Fix.** Before it asks the leader, the thread waits for the answers to the flushes that it has sent, and names their bytes as already counted. It collects nothing, and asks at the same writes as before.
Only the leader's answer changes, and a replay takes that from its log.

**Test.** `tests/cases/upgrade/upgrade-refuses-a-second-file.py`.

**Cost.** Such a question waits for the flushes before it. Only jobs of 0.3.0 with a storage limit ask it.
