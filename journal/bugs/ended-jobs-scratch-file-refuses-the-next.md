# An ended job's scratch file refused the next job's writes

**How it showed.** `files/full-storage-fails-a-read.py` failed now and then. Its second job wrote only the 32 MiB that stay in memory.

**Found by.** CI.

**Cause.** The first job had filled its tenant's limit with a deleted file. An ended thread's chunks are freed by a poll, after the leader has read what it delivered.
Until then they counted, unless the thread had delivered some file. A refusal waits for a sweep, but the first job's own sweep had just ended, and its result stands for 3 s.
Uploads and the figure for `statfs` used the same count, and waited for nothing.

**Fix.** When a thread's entry ends, all chunks that it has not named in a delivery stop counting (`Storage::note_end`). Garbage is excused only up to the limit again, so
an end also outdates the tenant's sweep, and a sweep waits until an ended thread's chunks are freed.

Recording a job's end only after the freeing was the other option. It would put a read of the output before every failure and cancel, and would not cover a task's or a child's end. It was not built.

**Test.** `files/ended-jobs-scratch-file-refuses-the-next.py` holds up the read, and gave `[32, 32]` without the fix. Its first versions hung: the writer of output reads its own tail, and a success reads the output too.
`no_refusal_stands_while_an_ended_threads_garbage_is_yet_to_be_freed` has the sweep's part.

**Cost.** If the leader changes between a delivery and its thread's end, the delivered chunks are excused until the next poll, so the tenant may be granted that much more.
An upload does not wait for a sweep. It can still be refused for garbage that is past the excuse, or that a new leader has inherited and not yet polled.
