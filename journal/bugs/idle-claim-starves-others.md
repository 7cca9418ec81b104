# A worker that claimed to have a thread to run, and ran none, starved other tenants

**How it showed.** Beside such a worker, a tenant that was due half of a node of 0.4 CPUs got 0.06, and then 0.04. The rest stood idle.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** The governor sets CPU aside for a worker's claim. The tenant was then not served what it was due, so its lag grew, its weight rose to pay that back, and more was set aside.

**Fix.** The node compares the claim with the kernel's count of the time for which the worker ran or waited for a core (`node/src/cpu/demand_check.rs`). One that stays
under 70% of its claim for some seconds is taken to want what it uses. Its rate is not lowered, and it is believed again after two seconds of using that.

**Tests.** `claiming_threads_to_run_and_running_none_takes_no_cpu_from_others`, and a unit test.

**Found in review.** A worker earned no credit for using its CPU until it had once fallen short. So an honest one with a small rate, which holds itself back for seconds
to repay a burst, was doubted (`a_worker_that_holds_itself_back_to_repay_an_overrun_is_believed`). And a liar could stay busy, claim next to no threads, and once a second claim
a vast number, which the governor remembers and the check did not. A busy worker now claims at least one thread (`a_busy_worker_claims_at_least_one_thread_whatever_it_says`).

**Since then.** With a rate of several CPUs, a liar that did use one could keep the rest in that way. [That is fixed too](moments-claim-keeps-many-cpus.md).

**Cost.** A worker can still leave 30% of its rate idle. An honest one whose virtual machine has more than 30% of its time stolen may be doubted. A kernel that does not count waits doubts nobody.
