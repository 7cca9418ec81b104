# A second delivery cut a file short

**How it showed.** In an independent audit's recorded load, a job was cancelled and its nodes crashed. `fetch` succeeded, with half of a file.

**Cause.** The thread had delivered its files, and was then restored from a checkpoint that was taken as it began to. So it voided them and began again, and the job did not wait for it.

**Fix.** Such a copy stops when it is told not to deliver. The controller also takes no `Restart` from a thread whose files count as delivered.

A copy could also resume from the middle of a delivery that another had voided, and take it all for stored. So a stopped thread is now captured as it was before its delivery.
A checkpoint that 7a560f1 took in mid-delivery is [another matter](voided-delivery-of-7a560f1.md).

That fix was incomplete, as a later audit found. The thread still freed its memory as soon as its files had left, so a later move or checkpoint named files that it did not have.
A move crashed the worker at its destination. Such a checkpoint crashed 3,708 workers in two minutes, and the cancel never ended. The thread now frees its memory only once the directory has recorded the delivery.

**Test.** `tests/cases/promises/delivered-thread-forgets-its-files.py`, `tests/cases/promises/resumed-delivery-cuts-a-file-short.py`, `tests/cases/promises/second-delivery-cuts-a-file-short.py`, and `a_later_copy_cannot_void_files_that_count_as_delivered`.
