# A lone controller's disk is the only copy

**How it showed.** The only controller came back with an empty disk, and knew no job.

**Found by.** A review of the documents' limits.

**Cause.** The catalog and jobs' output are kept on controllers alone.

**Fix.** This bug is open. None is possible with one disk. Three controllers survive it, and so does what is in a backup.

**Test.** `tests/cases/control/lone-controllers-disk-is-the-only-copy.py`, which is expected to fail.

**Cost.** None.
