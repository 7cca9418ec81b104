# Threads that each sent a lot before they received waited for ever

**How it showed.** Two ranks that each sent the other more than about 8 MiB, and only then received, hung. With messages of 8 bytes, 0.8 MB was enough,
since each message counts 96 bytes more.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A sender blocks when it is 4 MiB ahead on a stream, or 1 GiB on all of them, so that a fast producer does not fill memory. Nothing told a slow
receiver from one that was blocked in a send itself.

**Fix.** `thread_io::deadlock` chases the edges from each blocked sender to the thread that it waits for. A sender that is found in a cycle may get four
times as far ahead, as often as that happens, and its worker's room for mail charges that to the quota. A producer with a slow consumer is in no cycle, and
stays bounded.

**Tests.** `tests/cases/mail/small-messages.py`, `tests/cases/mpi/exchange-deadlocks-past-1gib.py`, and `threads_that_each_send_far_past_every_bound_before_they_receive_all_finish`.

Cycles that pass through a receive were [fixed later](waits-through-a-receive.md).

**Cost.** A packet's head has one more byte, and a blocked sender sends a small packet after 50 ms, and then up to 1.6 s apart. The protocol of mail changed.
