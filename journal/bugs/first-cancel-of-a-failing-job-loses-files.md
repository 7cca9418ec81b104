# The first cancel of a failing job lost its files

**How it showed.** A rank failed while another, with a file, was being restored. The user saw the error and pressed Ctrl-C once. The file was lost.

**Found by.** An independent tester, from a record of clients' requests under faults.

**Cause.** Any cancel of a job that was already ending counted as a second one, which skips the wait for replays.

**Fix.** Cancels are counted, whatever began the job's end.

**Test.** `tests/cases/promises/first-cancel-of-a-failing-job-loses-files.py`.

**Cost.** A failed job that waits for its files takes two cancels to hurry.
