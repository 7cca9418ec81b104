# A node that died together with the leader did not set its job back

**How it showed.** A rank's node and the controller died together. Another rank's allocation was refused while the lost work was done again.

**Found by.** An independent tester.

**Cause.** The new leader had no report from that node, so it took the lost work for none. [A fix](new-leader-revives-an-old-setback.md) had removed the guess that covered this.

**Fix.** While some node has yet to report, a loss counts as the job's interval between checkpoints, or else its age.

**Test.** `tests/cases/mail/loss-with-the-leader-gets-no-setback.py`.

**Cost.** After such a loss a rightful refusal may come three times that much later.
