# A move for memory left a coupled job uneven

**How it showed.** Four ranks lay on two nodes when a rival started. In two runs of eight, one rank was moved at once, and its tenant was 16 and 22% short.

**Found by.** `tests/cases/shares/suspended-job-gets-no-cpu.py`, in the whole suite.

**Cause.** One node reported the new threads' memory a moment before the other. So a rank was sent into room that the other's threads were about to ask for, and there was then no room to move it back.

**Fix.** For a new job's first 1.5 s, its threads at the destination count as no smaller than those at the source, if a coupled job's rank is to make room.

**Test.** `a_coupled_rank_is_not_moved_into_room_that_a_new_job_is_about_to_take`. The case then passed 12 runs of 12 within 1%, with `WINDOW=10`.

**Cost.** Such a move can come 1.5 s later.

**What is left.** Nothing undoes an uneven layout in full memory, and threads that take over 1.5 s to ask can still cause one. Of five full runs, one passed. The other four shared their cores with other programs: all were 13 to 19% short, though none by an uneven layout, and in one the job ended up on disk. So the case is still expected to fail.
