# A member stopped working when nobody read its log

**How it showed.** With the leader's standard error a full pipe, no command was answered again, and no other controller took over. On a node, `tw_checkpoint` never returned.

**Found by.** An independent test.

**Cause.** Each line was written by the thread that logged it, which could hold the leader's lock or be writing a checkpoint. Beats and heartbeats log nothing, so the term and the lease lasted.

**Fix.** Unless standard error is a file, lines go through a queue of 4 MiB to a kernel thread of their own (`cli::log`). Past that they are dropped, and a later line gives their number.
A fatal error and a panic's report take the same way, or they would keep a broken member from ending. Every exit waits up to 5 s for the queue to empty.

**Rejected, without being built.** Making standard error non-blocking would change it for all who share it, such as etcd. A queue for files too would lose the last lines before a SIGKILL, and show a line only some time after its event.

**Cost.** One kernel thread. SIGKILL loses what is queued, which is next to nothing while the reader keeps up.

**Still open.** A log file on a disk that hangs blocks as before, and so does etcd's own log. A leader that is blocked does not give up its term.
On SIGTERM, one whose log is unread waits 5 s for it first: an independent test measured a gap of 7.1 to 7.6 s in submissions, against 2.1 s.

**Test.** `stalled-log-stops-the-leader.py`, `stalled-log-hangs-a-nodes-checkpoints.py` and `stalled-log-keeps-its-lines.py` in `tests/cases/guards`, and the test in `cli::log`.
The first two now wait 120 s and 240 s in place of 45 s, for hosts whose syncs take a second. They fail without the fix all the same.
