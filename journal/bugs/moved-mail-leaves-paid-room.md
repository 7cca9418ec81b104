# Room that moved mail left behind could be filled again, if it had grown with quota

**How it showed.** `mail/moved-mail-escapes-quota.py` failed in a full run of the checks, and then in 6 of 24 runs side by side. Its ranks held 96 MiB of mail under a quota of 32.

**Found by.** A developer, in a full run of the checks.

**Cause.** A worker counted its job's [debt](moved-mail-escapes-quota.md) only up to the 8 MiB that it has for nothing. If its room had grown by a rank's mail before the debtor took the free quota, which was a race,
each move emptied room that the next rank filled again.

**Fix.** Each rise of a debt counts against all the room that the worker then has (`Debt` in `node/src/memory/mail_debt.rs`). Counting the whole debt would have had every worker of the job seek quota and memory for the same mail.

**A second way,** found by reading: a room that has been vacated shrinks and gives its quota back, and another node could take that before the debtor did. The ledger now keeps quota for debts before it lets any other room grow.

**Test.** `tests/cases/mail/moved-mail-leaves-paid-room.py` grows the room first, so it has no race. It failed in 6 runs of 6 before the fix, and passed in 12 of 12 after. The older case then passed in 24 of 24.

**Cost.** Until a debt is paid, a worker that had a large room needs more quota to send than it did. That was not measured.
