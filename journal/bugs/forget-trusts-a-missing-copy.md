# `forget` took the last copy of a checkpoint when the other holder had none

**How it showed.** Both holders of a checkpoint died, and one came back with a disk from before the job began. `forget` accepted the other without `--force`, and the job failed.

**Found by.** An independent tester.

**Cause.** `forget` has the remaining holder read its copy back. A holder with no copy had nothing to read, and so found no damage. Nor did it read the parts of a log that lay on its disk.

**Fix.** A holder that has neither a checkpoint nor a log of the thread says that its copy is lost, as a restore would find. It reads the log back too. An old disk that has an older copy still looks sound, so after that `forget` the job may fail.

**Test.** `tests/cases/control/forget-trusts-a-missing-copy.py`.

**Cost.** `forget` also waits for the logs to be read. That was not measured.
