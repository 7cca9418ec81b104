# Children that were never granted passed the allowance for exited threads

**How it showed.** A worker that had been taken over spawned one child at a time without asking, and had each exit and keep mail. A quota of four threads' memory kept 500.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** The allowance was enforced only by withholding grants. The check on spawns that were never granted counted only the living.

**Fix.** That check now also counts the threads that have exited. An honest tenant gets no grant once those take one quota. Its living threads take one more, and the children that a restored parent repeats one more again.
A job that spawns when all of them together take over four quotas is failed.

**Test.** `children_that_were_never_granted_do_not_pass_the_allowance_for_exited_threads`.

**Cost.** None.
