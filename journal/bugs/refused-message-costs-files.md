# A message that fitted nowhere cost a job its files

**How it showed.** An independent audit found it by reading. A job that failed with "no room for a message" had one thread's whole files called lost, and `fetch` failed.

**Cause.** The node sent `FailJob`, which means that a thread may have strayed from what it had shown. That also stops every thread at once, so a patience timer could skip the files' checkpoint.

**Fix.** A sound thread sends `StopJob`, and the job ends as a cancelled one does. No checkpoint waits for that message, since its sender keeps it.

**Test.** `tests/cases/promises/refused-message-costs-a-job-its-files.py`.
