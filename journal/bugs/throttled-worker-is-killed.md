# An honest worker was killed for time that its own node had taken from it

**How it showed.** A tenant with a tiny weight started 14,000 threads. Their births put the worker so far past its rate that the node stopped it for all but
moments, and then killed it because a freeze had waited 30 s behind them. The next worker met the same.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Deadlines counted the time for which the node itself held the worker stopped.

**Fix.** The warden now keeps all the deadlines, on one clock. Time for which a worker is stopped does not count. Its CPU time does, thirty times over
and up to the time that has passed, so one that spins gains nothing by being stopped. Like the other two, the deadline to answer now grows with the worker's threads. All the answers
for one checkpoint, move or restore share it, and each part of a large record adds half a second.

That still killed a throttled worker whose threads took a step's CPU for each part that it sent, and its unit test had assumed only half a step. So CPU time does not
count in a patrol in which the worker has sent a part. A liar that spins can thus take 5 s over each part.

**Tests.** `a_worker_that_its_node_throttles_is_not_killed_while_it_keeps_answering`, and `tests/cases/security/throttled-worker-is-killed.py`. The deadlines to start and to drop a thread had no test, and now have `a_worker_that_will_not_start_or_drop_a_thread_is_killed`.

**Cost.** A worker that will not answer lives up to 5 s longer, and 0.1 s more for each thread. With a rate below a thirtieth of a CPU it lives until it has had a second of CPU, and 3 ms for each thread.
