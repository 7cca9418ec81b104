# A worker could hide all its memory from its node

**How it showed.** A worker had its first kernel thread exit, and then took 1.5 GiB under a quota of 64 MiB. It was never killed.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** The node weighs a worker by `/proc/PID/status`, which shows no memory once the first thread has exited, although the others run on.

**Fix.** Seccomp no longer allows `exit`. A worker's kernel threads only ever end together.

**Test.** `a_worker_cannot_hide_its_memory_by_ending_its_first_kernel_thread`.

**Cost.** None.
