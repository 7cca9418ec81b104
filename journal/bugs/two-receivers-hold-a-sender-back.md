# After a preemption, two receiving pthreads held their sender back

**How it showed.** Two pthreads each waited for a message that came after 40 MiB on another port. Once their thread had been preempted, the job hung under a quota of 160 MiB, and crawled with none.
It came with [the fix for a stranded sender](preemption-strands-a-sender.md).

**Found by.** An independent tester.

**Cause.** Each receiver saw the other as ready, so both only looked for mail. The thread then counted as [one that polls](poller-holds-its-sender-back.md), and nobody found that the job stood still.

**Fix.** Once every ready fibre has looked in vain, and none has a timeout, the last one waits until there is news on any stream (`UNTIL_NEWS`), or for a second at most. Its thread counts as blocked meanwhile, so a job
that stands still is found, and the sender gets ahead. The outcome is logged as that of a look is, so a replay does not depend on the wait. Beside a pthread that sleeps, the thread still counts as one that polls.

**Test.** `tests/cases/programs/two-receivers-hold-a-sender-back.py`, and `a_wait_for_news_counts_as_blocked_and_ends_with_mail_on_any_port`.

**Cost.** The record changed. The case's job takes 5 s after a preemption, with its computing, and under 1 s with none. Such receivers no longer use a core while they wait.
