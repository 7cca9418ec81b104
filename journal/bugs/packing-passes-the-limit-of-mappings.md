# Packing, or a crash, drove a healthy job past `vm.max_map_count`

**How it showed.** An independent audit ran 1,200 ranks of 32 OS threads each on four nodes. When another tenant arrived, or three nodes crashed, the
ranks were heaped on one node, and the job failed with `Cannot allocate memory`. So did 38,000 plain threads, when one node crashed while another drained.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The planner took a worker to hold 15,000 threads, whatever they mapped. It also counted threads that were only ordered to leave as gone, and gave
their places to others; if their destination then died, they stayed. Neither node nor worker enforced a limit, and a thread that could not land failed its job.

**Fix.** A worker counts its threads' mappings, and its node reports how many such threads it could hold, keeping a sixteenth of the limit in
reserve (`node::mappings`). The planner gives a node no more than that, and counts threads that are leaving until they have gone.
Since its figures can be old or missing, a node with a full worker also refuses moves, and hands back threads that it was to start.
If a landing runs out of mappings all the same, only that copy is lost, and the thread is restored.

**What that left.** Two ranks that each took over half of the limit still failed when one's node died. The lost rank was tried beside the other 25 times, each try counted as a worker's death, and
each used up the other's mappings for a moment. A worker now counts a thread's mappings before it makes them. A thread that does not fit beside others is given back, which is not held against the job,
and the node is unfit for the job for five seconds, so the thread tries another node or waits and says why. `tests/cases/scale/no-mappings-for-a-lost-thread.py` shows it.

**A bug that this caused.** Each protected region was counted as two mappings, although neighbours share the split between them. A lost rank with many such neighbours then waited for ever beside another,
in a worker that had room for both. The count is now of the splits themselves. `tests/cases/scale/neighbouring-protections-fit.py` shows it.

**Tests.** `packing-kills-the-job.py` and `drain-and-crash-kill-a-large-job.py` in `tests/cases/scale`, `a_worker_counts_its_threads_mappings_as_the_kernel_does`, and
`threads_that_are_only_ordered_to_leave_still_take_their_places_in_a_worker`. The first tries a tenant, a crash, a crash that a new leader must
handle knowing nothing of the job, and a move by hand.

**Still so.** The count is a mean over a job's threads. Threads that map more *after* they have been placed are not moved apart, so they can still reach the limit.

**Cost.** A job with many mappings is packed onto more machines, or waits after a crash. The wire protocol changed: `JobLoad::most_threads`, the worker's
`Event::OutOfMappings`, and two fields of the shared page are new. A thread's record is unchanged.
