# A tenant that moved its threads could hold any amount of mail

**How it showed.** Sixteen ranks in turn filled the 8 MiB of room that a worker has for nothing, and were moved to another node. They held 96 MiB under a quota of 32.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Mail arrives with its thread whether or not the worker has room for it, and the room that it left behind was filled again.

**Fix.** The move is still not refused, since that would hold up a drain. Mail beyond the room is now the job's debt (`node/src/memory/mail_debt.rs`), and its node keeps asking for quota for it.
Until then the job's other workers, even new ones, count the debt against their free room. That holds back only their sends, so the mail can still be received. Debts travel in the syncs
that each move needs anyway, so a tenant cannot outrun them by moving faster. A job that is held back says so, and goes on once its quota is raised.

That fix [missed room that had grown with quota](moved-mail-leaves-paid-room.md).

**Test.** `tests/cases/mail/moved-mail-escapes-quota.py`.

**Cost.** Under a quota, a job's sends may wait briefly after a thread with much mail has moved. Syncs and the shared page have a new field.
