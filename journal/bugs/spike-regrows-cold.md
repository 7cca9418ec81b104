# A borrower grew back by copying every thread in full

**How it showed.** In the full `spike`, `regrow_s` was 12 to 19, where the first planner took 5. The threads came back at the speed of the links, although each had left a checkpoint on the node that it had come from.

**Found by.** A developer, in a run of the project's own scenarios or campaigns.

**Cause.** There were three.

- A shrunk borrower's checkpoints are meant to stay where they are. But the planner does not count the checkpoints of threads that are under orders, so in the middle of a large handover the borrower looked cold. That ended the wait for good,
  and later checkpoints were written within the small home.
- The planner keeps the place of a job that has ended, until the fall in demand is confirmed. It looked that place up among the job's living threads. On real nodes they end before their job does, so nothing was kept. Between two of the owner's jobs its demand
  was believed to be nothing, and the borrower's home changed size each time.
- The owner's last job stayed on one or two nodes, which were then closed to the borrower. Four ranks that took turns on one node were thought to want 2.6 CPUs, because the heaviest was guessed from the length of the queue although each had been measured.
  And a job that was not seen to be coupled was charged for the room that it would leave.

**Fix.** Only growing back ends the wait. A job remembers where its threads were. The guess is used only if some threads are not listed. Any long major job that is due all that it wants may go where it fits.

**Tests.** `a_shrunk_borrowers_checkpoints_stay_where_they_are_for_the_way_back`, `the_place_of_a_job_is_kept_though_its_threads_end_before_it_does` and `ranks_that_take_turns_on_one_node_each_want_a_cpu`.

**Cost.** None was seen. About a quarter of the threads still come back cold: see [the results](../past-results.md#after-the-fixes-for-correctness).
