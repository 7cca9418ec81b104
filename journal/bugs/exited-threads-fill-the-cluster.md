# Threads that had exited filled the cluster

**How it showed.** A tenant with 8 threads and 64 MiB spawned children that each left a short message for a thread whose inbox was full. They exited, and soon took all the nodes' memory.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A thread that has exited keeps its entry, and `birth_bytes` of its node, until its receivers have saved its mail. The ledger counted only living threads.

**Fix.** The ledger now counts these *remains* too (`ledger::remains`). They have an allowance beside the quota, of as much memory again. They are not in the quota, because nearly every
child stays until its parent's next checkpoint, and that timing must not decide whether an allocation fails.

- A tenant that is past the allowance is granted no thread. Its spawns and its new jobs wait, and `tidewater jobs` says why.
- A parent that has to wait takes a checkpoint at once, which frees its own children.
- Such a parent counts as waiting when the controller looks for [a job that stands still](mail-past-quota.md), so a job whose receiver will never read fails after half a minute.
- A node that was short only of bytes for a spawn leased 64 more threads each time, and never had to ask for one again. That also escaped
  [the bound on workers](workers-outside-the-quota.md). It now keeps at most 64 ahead.

**Tests.** `tests/cases/security/mailboxes-fill-a-node.py`, and `threads_wait_while_those_that_have_exited_take_as_much_as_the_quota`.

**Since then.** [Children that were never granted](ungranted-children-pass-the-allowance.md) are held to a bound too.

**Cost.** A parent under a quota takes a checkpoint for each quota's worth of children, about 200 for 64 MiB. A job that needs more exited senders than that before anyone reads now needs a
larger quota. The protocol with controllers has a new `Grant` and a new field in `Stall`.
