# One file that the leader's disk could not read hung `logs` and jobs

**How it showed.** A read of one file gave `EIO`, as a bad sector does. Two other controllers had the file, but `logs` gave nothing, and a job whose node had died was never restored. Wrong bytes in the same file were mended at once.

**Found by.** An independent tester.

**Cause.** The check of a file passed the error up, so the store never came to fetch it again.

**Fix.** A file counts for as much as could be read, and the rest is fetched like any that is lacking. The error may pass, and the copy may be the only one. So it is not removed, is never counted towards
calling the file lost, and is read again after each fetch that fails.

**Test.** `tests/cases/control/leader-has-a-bad-sector.py`.

**Cost.** None is known. It was not measured.
