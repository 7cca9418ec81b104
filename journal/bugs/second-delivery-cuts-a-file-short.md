# A second delivery cut a file short

**How it showed.** In an independent audit's recorded load, a job was cancelled and its nodes crashed. `fetch` succeeded, with half of a file.

**Cause.** The thread had delivered its files, and was then restored from a checkpoint that was taken as it began to. So it voided them and began again, and the job did not wait for it.

**Fix.** Such a copy stops when it is told not to deliver. The controller also takes no `Restart` from a thread whose files count as delivered.

**Test.** `tests/cases/promises/second-delivery-cuts-a-file-short.py`, and `a_later_copy_cannot_void_files_that_count_as_delivered`.
