# Two pthreads that computed starved one that slept

**How it showed.** Two pthreads computed until they were told to stop, by a third that first slept forty times for 10 ms. The job would have taken hours. With [one such pthread](busy-pthread-starves-the-rest.md) it took seconds.

**Found by.** An independent tester.

**Cause.** The time slice grows while several fibres have to be preempted, up to five minutes. The sleeper waited for all their slices after each sleep.

**Fix.** A slice has its least length whenever another fibre has slept its time, or has given way in a receive (`Fibres::is_one_overdue`). Fibres that only compute and meet at barriers keep their long turns.

**Test.** `tests/cases/programs/two-workers-starve-a-ticking-pthread.py`.

**Cost.** The record changed. A thread in which several pthreads compute, while another wakes often or waits in a receive, is now checkpointed after every short slice, as it is with one. By the rules that holds it up for a tenth of its time. That was not measured.
