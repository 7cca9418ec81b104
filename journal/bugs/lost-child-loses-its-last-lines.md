# A child that crashed as its job succeeded lost its last lines

**How it showed.** A child printed 100 lines and told its parent, which exited without a join. The child's node crashed just then. The job succeeded with one line.

**Found by.** A later independent audit.

**Cause.** A message could overtake the output before it. A job that is ending replays nothing, so the lines were never printed again.

**Fix.** A child's message leaves only once the lines that it printed before are stored, as its exit already did. So no rank can finish on the word of
a child whose lines are still at risk. An unfinished line is not waited for, since it may be held back for its end, and is [made safe in another way](unfinished-line-is-lost.md).

**Test.** `tests/cases/programs/lost-child-has-its-lines.py`.

**Cost.** A child's message that follows a printed line waits for one write at the controllers. The child itself does not block, but such messages stop while no controller leads.
A thousand round trips with a child that prints before each reply took 2.0 s, where they had taken 0.09 s, in one run each on a busy machine.
A held message has one more field in the thread's record.
