# One job's output filled the disk, and the whole cluster froze

**How it showed.** In an independent audit, a job wrote more than the only controller's disk held. The catalog on that disk could not commit, so nobody
led, all threads froze, and `cancel --force` failed.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Output and uploads were written to the last block.

**Fix.** They now leave 256 MiB free, or an eighth of a smaller disk. An upload past that is refused. A job whose output would pass it waits, and says why.

**Test.** `tests/cases/control/output-fills-the-catalogs-disk.py`.

**Other jobs.** At first no job could then print at all. A job's first 256 KiB under each leader may now use half of the reserve, and the same case checks that. Larger output waits until somebody makes
room on the disk, since what is there was confirmed and is never deleted for that. `--max-storage` keeps a tenant from filling it.

**Cost.** That much of each controller's disk, and a `statvfs` for each write. No format changed.
