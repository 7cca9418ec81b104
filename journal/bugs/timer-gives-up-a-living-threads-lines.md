# A timer gave up a living thread's last lines

**How it showed.** A job that failed lost the line that said why, and blamed a silent thread. In one case the leader's syncs stalled for 15 s. In another the line was queued behind a flood of another job's output.

**Found by.** Independent tests.

**Cause.** An ending job with no files waited 10 s since it had last stored output. Only a success went on waiting for threads that were not lost.

**Fix.** Whatever the outcome, the timer gives up only lost threads' output (`Ending::step`). The job says what it waits for, and after a second cancel the timer
applies to all its threads. Ending at once on that cancel would have cost a quick double cancel the lines that it gets today.

The timer was also what ended the job of a worker that never obeys a stop, as a hostile one does. So the node's warden now gives a stop the deadline that a start or a freeze has, 30 s or more.
That counts only while the node holds none of the job's output, no pages are arriving, and none of the worker's threads has files.

At first a suspended thread was awaited too. An independent test showed that a job then outlived `--time` or a cancel for ever, since its own stopped ranks held the room that the suspended one needed.
So such a thread has the timer again (`record/ending-job-keeps-out-its-own-suspended-rank.py`), and its loss is an open bug. What is left to try is to drop stopped threads once they have delivered.

Having nodes report a backlog was the other option. A report that is late, or output that is still in a starved worker, would have passed for silence. It was not built.

**Test.** `record/stalled-sync-costs-an-ending-job-its-lines.py`, `connectors/flood-costs-another-job-its-last-lines.py`, and `a_silent_node_with_a_lease_is_waited_for_until_a_second_cancel`.
`a_worker_that_will_not_stop_is_killed_so_one_cancel_ends_its_job` has the warden's part. The fuzzer of workers hung after one cancel, since output with a gap
is never stored, so it now cleans up with two, and a test that is expected to fail shows that hang. The controller's own tests had relied on the timer, since their nodes never answer a stop, so they now cancel with `force`.

**Cost.** The job of a worker that does not answer ends after about 35 s, where it took 10. A second cancel is not stored, so a new leader needs another.
A hostile worker can outlast `--time` with such output until a person ends it, as it already could by claiming files.
