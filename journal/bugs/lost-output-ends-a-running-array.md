# Lost output ended a whole running array

**How it showed.** The only copy of an ended task's output was lost. The running tasks failed, and the queued ones never started.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** An array's tasks share one output, and any loss in it failed the job. A new writer could not have read past the loss either.

**Fix.** A running task fails only if output from its own lifetime is lost, as an ended one does. An array's writer skips what is lost.

**Test.** `tests/cases/queue/lost-output-ends-a-running-array.py`.

**Cost.** None.
