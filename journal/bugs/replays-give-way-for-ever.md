# Replays that had each taken half of a node never ended

**How it showed.** Two ranks had each filled their node in two steps, one after the other. After one crash the job never ended. This came with
[the fix for replays' peaks](replays-reserve-their-peaks.md), and was found by a review of it.

**Found by.** A review of an earlier fix.

**Cause.** A replay does not sleep, so both took their first step at once. The second gave way after twenty seconds, but was restored so quickly that it took
the same memory again before the first could. Ranks of a job that recovers as a whole never gave way at all.

**Fix.** The node remembers that a replay has given way. While another replay is there, it then waits before each grant that takes it past half of what it
held. The wait is five seconds at first, and doubles each time that it gives way again. A coupled rank now gives way too: its job rolls back, and the
other rank has a head start.

A restored thread is saved again at once, which may be after its first step. Its next restore then took that memory back without asking for a grant. So the same wait
applies to a restore whose checkpoint is past that half.

**Tests.** `tests/cases/mail/replays-give-way.py` and `mail/replays-are-saved-halfway.py`.

**Cost.** Each such deadlock costs twenty seconds and the wait, and counts as one of the 25 losses that a thread may have. No format changed.
