# A second crash restored older files

**How it showed.** A thread was restored from a checkpoint that only one holder had. Its job was cancelled, and that holder crashed in the delivery. `fetch` reported the file lost, though no disk was.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** The thread counted that checkpoint as having its files. It had never been confirmed, so the next restore was free to believe the other holder alone.

**Fix.** A stopped thread that may have counted on such a checkpoint is restored only once every holder has been heard or forgotten.

**Test.** `tests/cases/promises/second-crash-restores-older-files.py`.

**Cost.** After a crash in its delivery, a job that was stopped with no last checkpoint waits for the crashed machine.
