# The steps to restore a backup never ended

**How it showed.** Step 3 cancelled each unfinished job, and step 4 started the nodes. If a job had written a file, the cancel waited for the nodes.

**Found by.** An independent tester.

**Cause.** The steps were written when a timer still gave such files up. [That timer is gone](files-given-up-on-a-timer.md).

**Fix.** Step 3 uses `cancel --force`. Nothing more is lost by it, since step 1 has emptied the nodes.

**Test.** `tests/cases/control/restore-waits-for-the-nodes.py`, which takes its command from the guide.

**Cost.** None.
