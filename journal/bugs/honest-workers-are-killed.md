# Workers that their own node had stopped were killed for it

**How it showed.** A tenant with a very small share and much mail called `checkpoint()`, and its worker was killed because it "did not answer in time". And
after the controller had been paused for 45 s, a worker died as it resumed. Each was seen once, and cost a restore.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** All the parts of a record shared one deadline of 30 s, which ran on while the node had stopped the worker for passing its rate. And two nodes of one machine
took their fenced workers' link for idle, closed it, and truncated its memory before the workers could unmap it.

**Fix.** Deadlines leave out the time for which the worker is stopped, and [count its CPU time instead](throttled-worker-is-killed.md), so a worker that spins is still killed.
A link does not count as idle while its node is fenced.

**Tests.** `a_worker_that_its_node_throttles_is_not_killed_while_it_keeps_answering`, and `tests/cases/mail/link-outlasts-a-fence.py`.

If only one of the two nodes was fenced or paused, the other still truncated the memory. [The fix for that](link-is-freed-under-a-worker.md) replaced the rule about fenced nodes.

**Cost.** A hostile worker can hold up a drain for somewhat longer. No format changed.
