# A sender waited for ever behind a receiver that polled

**How it showed.** Rank 0 sent 16 MiB on one port and then a word on another. Rank 1 polled for that word, or would have taken it from anyone while a third rank kept running. The job hung.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A sender that is 4 MiB ahead got further only if a chase proved a cycle, or if the whole job stood still. Neither can be shown of a thread that polls.

**Fix.** No rule can tell such a receiver from one that will read in an hour, so the sender now gets ahead slowly. A chase that reaches a thread which is looking for mail in vain
says so to its origin, which earns 4 MiB on that stream for every four seconds of that. A receiver that has read any of the sender's mail says so instead, and all that was earned is lost.
So a slow consumer keeps its producer bounded, whether or not it polls, and so does one that computes or sleeps. Such sends use [only room that can be spared](sender-takes-a-pollers-quota.md), and when there is
none the job says so.

Time alone was considered as the rule, in place of chases. But a receiver that computes for an hour would then have its quota filled. The chase and the watch for jobs that stand still also
remain because they need only seconds for a gigabyte, which this rule takes 17 minutes over.

**Test.** `tests/cases/mail/poller-holds-its-sender-back.py`, `a_sender_gets_ahead_of_a_receiver_that_waits_for_anyone_or_for_a_thread_that_does`, and
`a_receiver_that_polls_between_its_receives_keeps_its_sender_bounded`.

**Cost.** A receiver that polls for minutes and reads nothing no longer holds its senders back: each takes up to 60 MiB more of the quota in a minute, within that bound. A packet's head
has one more byte, and a thread's record has new fields. A thread cannot tell whether a send blocked, so nothing is logged.
