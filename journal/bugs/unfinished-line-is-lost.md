# A child's last line was lost if it had no newline

**How it showed.** A child printed its result with no newline and told its parent, which exited without a join. The child's node crashed just then. The job succeeded without the result, and only warned.

**Found by.** A later independent audit.

**Cause.** A child's message waited for its whole lines to be stored, but an unfinished one is held back for its end, and a job that is stopping replays nothing.

**Fix.** A child that sends while a line is unfinished is treated as one that has files: the directory records it, the send is marked in the log, and a success waits until the child has caught up and saved that. Sending the line at once would also have been safe, but would have cut lines in two.

**Test.** `tests/cases/promises/unfinished-line-is-lost.py`.

**Cost.** The first such send of a child waits for the directory, and each waits for the log. The record changed.
