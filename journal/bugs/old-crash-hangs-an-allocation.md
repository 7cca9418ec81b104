# An old crash of a receiver that polls slowly made an allocation hang

**How it showed.** A rank sent 48 MiB, asked for more memory than its quota then had, and would have told its receiver to read after the refusal. The receiver polled for that word every 8 to 20 s, and had once been restored. The allocation never returned.

**Found by.** An independent tester.

**Cause.** Since [an earlier fix](crash-leaves-mail-in-the-quota.md), mail for a restored thread is waited for unless that thread is held up. A poll counted as that for 2 s, and the sender looked only every 8 s, so it could miss every poll.

**Fix.** A thread that polls in vain while mail lies in its inbox is treated as if it had never been restored, until the inbox is empty.

**What is left.** By reading, the allocation can still wait without end for a restored receiver that never polls and is hardly ever blocked, yet reads that mail only after the allocation has returned.

**Test.** `tests/cases/mail/old-crash-hangs-an-allocation.py`, and `mail_for_a_restored_thread_is_counted_on_only_until_it_polls_in_vain_for_other_mail` in `protocol::thread_io`.

**Cost.** A restored receiver that polls in vain, and then computes for long, no longer keeps the allocation from being refused. Nothing was measured.
