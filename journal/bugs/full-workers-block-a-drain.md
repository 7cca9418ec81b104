# A job whose workers were full blocked a drain for good

**How it showed.** A worker that had been taken over said that it had all the mappings that Linux allows. Its job's thread on another node then had nowhere to go, and `drain` of that node never ended.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A full worker takes no more threads, and a drain had no way to remove a thread but a move. Asking the kernel would not have helped, since any program can really make that many mappings at no cost in quota.

**Fix.** The leader tells a draining node of each job that is *shut out*: other nodes have the memory for its threads, but none of those has a worker that would take one (`state::shut_out`). After five seconds of that
the node *suspends* those threads (`node::suspension`). Each takes a checkpoint and is then given up, as if its worker had died, and is restored as soon as some node can take it. A job that recovers as a whole can put off its cut,
so after a minute with no checkpoint under way its ranks were given up without one. [That lost work, and is gone](drain-loses-a-slow-cut.md).

A worker could also say that it had room, and then fail each thread that came. One that has done so within a minute and a half counts as taking none. One that does not answer is killed, as before.

Threads that lack memory elsewhere still stay, and `drain` says so. The quota of memory bounds that.

**Test.** `a_worker_that_says_it_is_full_keeps_no_thread_on_a_draining_node` and the test after it, and `tests/cases/scale/suspended-thread-comes-back.py` for an honest job.

**Cost.** An honest job that is at the limit of mappings on every other node now waits until a node is added or undrained, where it used to run on and block the drain. While it waits, its holders are not replaced. The protocol with controllers has a new field in `JobAdvice` and one in `JobLoad`.
