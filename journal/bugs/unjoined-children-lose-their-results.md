# A job succeeded without its unjoined children's files and output

**How it showed.** Children wrote a file or printed, told their parent by a message, and returned. The parent exited without
a join. With no fault, `run` exited 0 with files missing or cut short, and most lines gone.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The directory ended a job as soon as its ranks had exited, whatever its other threads held, and did not count
undelivered threads if the job had succeeded.

**Fix.** A success now stops the job, like a failure, and the job ends when the threads that are left have delivered. No timer cuts that short, except for [the output of a lost child](lost-child-holds-up-success.md).
If files cannot be restored, or their delivery is ended by `cancel --force` or by the limit on storage, the job does not succeed.
A child that is merely lost at that time has [a file of its own](lost-child-delivers-older-files.md).

**Tests.** `tests/cases/programs/unjoined-children-files.py` and `unjoined-children-output.py`; in the directory's tests,
`a_job_succeeds_only_once_its_children_have_delivered` and `a_job_does_not_succeed_without_a_childs_files`.

**Cost.** A job that leaves children running takes one more exchange with their nodes to end, and waits for any that must be restored.
[The formats that changed](failed-job-loses-its-last-output.md) are the same as for a failure.
