# Second copies filled one disk while the others had room

**How it showed.** A job on 24 machines went to sleep, and one machine was drained. Every second copy then went to one disk, until that was full.

**Found by.** A run on 600 nodes. An independent tester reduced it to one machine.

**Cause.** Second copies go where their tenant would retreat to, which for a sleeper is one machine. Nothing looked at that machine's disk until it refused.

**Fix.** A node reports when its checkpoints take a quarter of the room that its disk has for them. It then gets no more copies for the sake of a retreat.

**Test.** `tests/cases/scale/sleepers-copies-fill-one-disk.py`. The fullest disk had 72 to 89 MiB of 160 in four runs.

**Cost.** A thread whose copy went elsewhere moves cold in a retreat. Each commit of checkpoints makes two more system calls.

**Later.** That rule made nearly every disk of a well-filled cluster count as crowded. It has been [replaced](../two-core-machines.md#copies-by-free-space).
