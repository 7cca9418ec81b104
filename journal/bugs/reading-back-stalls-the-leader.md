# The leader committed nothing while it read a stored file back

**How it showed.** With 250 MiB of output on a slow disk, `tenant add` failed after 42 s. A tenant could cause the same stall at will, by
asking for its own log at an offset where no record starts. Many such requests also held up other tenants' output. An independent audit found these.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** There were three.

- The leader's sweep read whole files in the task that also commits batches and ends leases.
- A read that found no frame was taken as evidence of rot, so the whole file was checked again, under the lock that its writer needs.
- A new leader reads a job's output back before it adds to it. A node has one request for output in flight, so all its jobs waited for that.

**Fix.** The sweeps and the survey of the stores are tasks of their own, which end with the term. The store remembers where a frame starts about
every megabyte. After a failed read it walks from there, and an offset that lies inside a sound frame is simply refused. While more than 16 MiB of a job's output
is read back, that job's new output is turned away at once, and the job says why. A read also no longer throws away the start of its last frame.

**Tests.** `reading-back-stops-the-leader.py`, `bad-offset-stops-the-leader.py` and `reading-back-stalls-output.py` in `tests/cases/control`,
`tests/cases/security/bad-offsets-stall-output.py`, and `an_offset_inside_a_frame_is_refused_and_casts_no_doubt_on_the_file`.

**Cost.** Eight bytes of memory for each megabyte of output. A page of a log may be one record longer. No format changed.
