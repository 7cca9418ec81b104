# A job succeeded without its unjoined children's files and output

**How it showed.** Children wrote a file or printed, told their parent by a message, and returned. The parent exited without
a join. With no fault, `run` exited 0 with files missing or cut short, and most lines gone.

**Cause.** The directory ended a job as soon as its ranks had exited, whatever its other threads held, and did not count
undelivered threads if the job had succeeded.

**Fix.** A success now stops the job, like a failure, and the job ends when the threads that are left have delivered. No timer cuts that short.
If a child with files is lost during the stop, it has only the files of its checkpoint, so the job fails and says why. So does a job whose
delivery is ended by `cancel --force` or by the limit on storage.

**Tests.** `tests/cases/programs/unjoined-children-files.py` and `unjoined-children-output.py`; in the directory's tests,
`a_job_succeeds_only_once_its_children_have_delivered` and `a_job_does_not_succeed_without_a_childs_files`.

**Cost.** A job that leaves children running takes one more exchange with their nodes to end, and waits for any that must be restored.
[The formats that changed](failed-job-loses-its-last-output.md) are the same as for a failure.
