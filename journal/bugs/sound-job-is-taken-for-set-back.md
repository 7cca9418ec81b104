# A sound job was taken for set back

**How it showed.** With stewards, a lease of 2.2 s and no fault, an allocation that is refused after 6 s waited for 15 to over 40.

**Found by.** An independent tester.

**Cause.** [A fix](third-rank-leaves-mail-in-the-quota.md) took a node for silent after a fifth of a lease, which a steward's usual delay can pass. Each such gap also began the whole wait for lost work again.

**Fix.** A node is silent after one second, and a silence only holds that wait still.

**Test.** `tests/cases/mail/sound-job-is-taken-for-set-back.py`, which depends on the timers' phase to show the bug, and a unit test beside the fix.

**Cost.** A pause of under a second counts towards an allocation's five.
