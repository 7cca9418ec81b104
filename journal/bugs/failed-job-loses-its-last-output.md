# A job that failed or was cancelled lost what its other ranks had printed

**How it showed.** One rank printed why the job could not go on, and then told another, which exited with an error. The line was
usually missing from the log, and nothing said so.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A job with no files ended at the first failure, and output that came later was refused. A thread that was stopped for its
files threw away whatever output was not yet stored.

**Fix.** Every job stops before it ends, and waits for each thread that may have more (`Entry::is_awaited`). A stopped thread first sends its
output, in its ordinary numbering, and then its files. That output waits for no log or round. This is safe because a copy that is
restored during a stop is stopped before it can run, so no other history can follow. A thread that was exiting is stopped in the same way.

A job that has no files left gives up on silent threads after 10 s in which the leader was awake. Such threads, and those that were lost during the stop,
are counted in `cut_short_threads`, and `run` and `wait` mention them.

**Tests.** `tests/cases/programs/last-words.py`, `tests/cases/mail/last-words.py` and `a_failed_job_waits_for_the_output_of_its_other_ranks`.

**Cost.** A cancel or a failure takes one more exchange with the nodes and two more writes for each thread, or up to 10 s if a thread is silent.
These changed: the directory's `Entry` and the job's `History`, in the catalog and on the wire; the worker's `Birth`, `Land` and `Stop`
commands; and the record of a stopped thread.
