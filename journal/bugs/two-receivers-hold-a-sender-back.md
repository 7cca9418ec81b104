# After a preemption, two receiving pthreads hold their sender back

This bug is open. It came with [the fix for a stranded sender](preemption-strands-a-sender.md), which was kept because that hang took less to bring about.

**How it shows.** Two pthreads each wait for a message that comes after 40 MiB on another port. Once their thread has been preempted, the job hangs under a quota of 160 MiB, and crawls with none.

**Found by.** An independent tester.

**Cause.** Each receiver sees the other as ready, so both only look for mail. The thread then counts as [one that polls](poller-holds-its-sender-back.md), and no cycle of waits is found.

**A fix to try.** If every ready fibre is only repeating a receive, wait for a bounded time in a way that counts as blocked.

**Test.** `tests/cases/programs/two-receivers-hold-a-sender-back.py`.
