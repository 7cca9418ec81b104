# A thread that was moved into a full worker went back to its checkpoint

**How it showed.** Two ranks had each just taken over half of `vm.max_map_count`, and the node of one was drained. That rank could not land beside the other, and lost all its work since its last checkpoint.

**Found by.** A developer, by reading.

**Cause.** The planner and the destination judged a worker by an average over its threads, which was a moment old. Only the worker knew what the thread itself took, and it found out after the source had let go.

**Fix.** The release says how many mappings the frozen thread takes. The destination adds those of its worker and of threads that are still landing, and declines the move unless 1/32 of the limit stays free. The source then
resumes its frozen copy, and a drain [suspends](full-workers-block-a-drain.md) the thread with a new checkpoint. A worker whose threads take all of that margin between the release and the landing can still send the thread back to its checkpoint.

**Test.** `tests/cases/scale/drain-moves-into-a-full-worker.py`.

**Cost.** A move is declined only once its pages have been copied. Moves fill a worker to 31/32 of the limit, and no further. A capture and a release have one more field. No time was measured.
