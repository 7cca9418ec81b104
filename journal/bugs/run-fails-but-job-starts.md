# `run` reported failure while its job ran

**How it showed.** The controller stalled after it had admitted a job. `run` exited 125 with no id, and a script that tried again started the job twice.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The submission had the ordinary patience of 15 s, though it may have been carried out.

**Fix.** After such a silence `run` waits up to ten minutes for a controller, and asks again under the same key. If it still gets no answer, it says that the job may exist.

**Test.** `tests/cases/control/run-fails-but-job-starts.py`.

**Cost.** A submission that the cluster keeps putting off takes twice as long to fail. Two interrupts leave at once.
