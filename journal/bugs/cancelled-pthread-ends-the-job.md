# `pthread_cancel` ended the job

**How it showed.** A program cancelled a pthread that slept, and the job failed with status 160.

**Found by.** A later independent audit.

**Cause.** glibc cancels a waiting pthread by a signal, and every signal with a handler ended the thread.

**Fix.** That one signal cuts the fibre's wait short. When the fibre next has the turn it enters glibc's handler, on a frame like the kernel's, so its cleanup handlers run.

**Test.** `tests/cases/promises/cancelled-pthread-ends-the-job.py`, and `tests/cases/programs/pthread-corners.py`.

**Cost.** The record changed.
