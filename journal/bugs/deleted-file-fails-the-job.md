# A deleted file failed its job, or another of its tenant

**How it showed.** A job deleted its scratch file, wrote 30 MiB under a limit of 100 MiB, and exited with 0. It got status 125, and no file.

**Found by.** An independent tester of files.

**Cause.** A deleted file's chunks count until a checkpoint releases them, and output that did not fit failed its job at once. Only a refused write freed garbage first, and only its own thread's.

**Fix.** Before any refusal of room, the leader asks all the tenant's threads that have chunks for a checkpoint. Of a thread that is delivering its files, only the chunks that it names count.

**Test.** `tests/cases/files/deleted-file-fails-the-job.py` and `other-jobs-deleted-file-fails-a-job.py`.

**Cost.** A refusal can take up to 30 s, and costs those threads a checkpoint. The wire has three new messages.
