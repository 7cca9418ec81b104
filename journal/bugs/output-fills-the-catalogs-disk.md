# One job's output filled the disk, and the whole cluster froze

**How it showed.** In an independent audit, a job wrote more than the only controller's disk held. The catalog on that disk could not commit, so nobody
led, all threads froze, and `cancel --force` failed.

**Cause.** Output and uploads were written to the last block.

**Fix.** They now leave 256 MiB free, or an eighth of a smaller disk. An upload past that is refused. A job whose output would pass it waits, and says why.

**Test.** `tests/cases/control/output-fills-the-catalogs-disk.py`.

**Still so.** No command deletes output, so no job can print until somebody makes room on the disk.

**Cost.** That much of each controller's disk, and a `statvfs` for each write. No format changed.
