# Results that had no mark were replaced

**How it showed.** A task replaced another index's result after the folder had been moved with `cp -rp`, or after the array that published it under 8d25f939 had been removed.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** A file with no mark was compared only with 8d25f939's arrays that were still on record.

**Fix.** In a shared folder it is compared with every array that published, by name and time. When an array is removed, its tenant's record keeps when it ran and which indices succeeded. Any other index leaves files of that time alone.

Two simpler rules were rejected without being built. Marks beside every file would litter local folders. Replacing no unmarked file would leave a nightly array's old results under the plain names for ever, with status 0.

**Test.** In `tests/cases`: `clients/moved-folder-forgets-its-tasks.py`, `operator/rerun-replaces-a-removed-arrays-result.py`.

**Cost.** A tenant's record has a new field. A user's own file that was written while a removed array ran can be taken for a task's, and a new result then gets a suffix.

**What is left.** Nothing tells a user's file from a result that has lost both mark and time, or whose array was removed before the upgrade (`clients/copied-folder-loses-marks-and-times.py`).
