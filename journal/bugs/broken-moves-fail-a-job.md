# Nodes that died during moves failed a job, as if its worker had crashed

**How it showed.** A thread's source died 25 times while its pages were still following it. The job failed, with a message that blamed the program.

**Found by.** An independent tester.

**Cause.** The destination gave the thread up in the same words as when a worker dies, and the directory counts those. So did a node that suspended a thread.

**Fix.** Both now use the op that is not held against the job. A thread whose source's worker fails is withdrawn on a stream that stays whole, and that still counts. So does a loss that a change of epoch overtakes, since it is told again
without its cause, and one to a bad disk or to another thread's replay.

**Test.** `tests/cases/state/broken-moves-fail-a-job.py`.

**Cost.** None. A rank of a job that recovers as a whole is no longer put straight back on the node that has suspended it.
