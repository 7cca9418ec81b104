# A moment's claim to very many threads kept many CPUs

**How it showed.** A worker with a rate of 16 CPUs ran one thread, and once a second claimed a million for 20 ms. The planner was told that it had thousands to run.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** [The check on claims](idle-claim-starves-others.md) asked at each moment that the worker use what it claimed, up to its rate. The governor and the planner go by the mean, which one moment can raise without limit.

**Fix.** The mean over each second is now checked in the same way. While it is not borne out, no moment counts for more threads than the node has CPUs, so a worker can claim only what it uses in those moments.
One that uses its rate, or waits for cores, is believed as before.

**Test.** `a_moments_claim_does_not_keep_many_cpus_for_a_worker_that_uses_one`, and `a_worker_that_uses_its_rate_is_believed_whatever_it_claims`.

**Cost.** An honest job with short, wide bursts that leaves over 30% of its rate idle is reported as wanting less, and so is spread over fewer nodes. No format changed.
