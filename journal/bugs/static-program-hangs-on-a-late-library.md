# A static program hung as it ran a command or loaded a library

**How it showed.** A program from `tidewater mpicc` that called `system("true")` or `iconv_open` showed as running for ever, with no reason. Its node restored it again and again. Under 0.3.0 those calls failed at once.

**Found by.** An independent test.

**Cause.** Code is put in place by an `mremap`, which waits until a kernel thread has read its event from the userfaultfd. That thread was started only for jobs with an image. Since software is sent when it is wanted, a job with no image maps code too.

**Fix.** Every job that can see any software has that thread. The other places that ask for an image were read: `execve` and `mmap` watch the time stamp counter whatever the job began as.

**Test.** `tests/cases/clients/static-program-hangs-on-a-late-library.py`.

**Cost.** One more sleeping kernel thread in each worker of a static program.
