# No room was made on the only node that could hold a growing thread

**How it showed.** A thread on a node of 480 MiB asked for 440 more. A node of 640 MiB had only small threads, which would all have fitted on the first. Nothing moved, and after a minute the allocation was refused.

**Found by.** An independent tester.

**Cause.** The planner priced only how far short each node was. The small node was 4% short and the large one would have been 18%, so the move did not pay, though only the large one could ever be cleared.

**Fix.** A thread that waits for more than its whole node has now costs more than any shortage elsewhere. So it goes to a node that is large enough, which then makes room as usual.

**Test.** `tests/cases/promises/no-room-is-made-on-a-larger-node.py`.

**Cost.** Such a thread is moved even if room then cannot be made.
