# A sender waited for ever if its receiver first waited on another port

**How it showed.** Rank 0 sent 16 MiB on one port and then a word on another. Rank 1 received that word first, and the job hung.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A sender blocks when it is 4 MiB ahead, unless it is found in a cycle. Only threads that were blocked in sends passed the chase on.

**Fix.** A thread that is blocked in a receive from a named sender, with no timeout, passes the chase to that sender, which drops it if the awaited message is
already on its way. A receive from anyone waits for no one thread, so for that the whole job is watched. Each worker counts the threads that time alone could
help (`thread_io::stall`), each node times how long there have been none and no mail has moved, and the controller checks that the reports cover every thread in the
directory. After a second of that, blocked senders may get four times as far ahead.

**Tests.** `tests/cases/mail/second-port-first.py`, `a_sender_gets_ahead_of_a_receiver_that_waits_for_it_on_another_port_or_through_others`, and
`a_thread_counts_as_waiting_only_if_time_will_not_help_it`.

A receiver that polls, or that waits for anyone while some other thread still runs, was [dealt with later](poller-holds-its-sender-back.md).

**Cost.** One more atomic addition each time that a thread blocks or wakes. The protocols of mail, workers and nodes changed, and so did the record and the shared page.
