# A worker that was killed for memory sent and saved zeros

**How it showed.** A worker got SIGKILL and `process_mrelease`, as from earlyoom, while one of its OS threads was slow to exit. During a move, the job then gave a wrong sum with status 0.
Just after a freeze, both holders took a checkpoint with no pages in place of the last good one.

**Found by.** An independent test.

**Cause.** Such a killer frees the pages before the process has left its address space. The node checked only the latter, and took the freed pages for ones that the thread had given up.

**Fix.** After each read and scan the node also asks whether the worker is dying (`kernel::dying`). It asks `process_mrelease`, which refuses with `EINVAL` unless the process is bound to exit.
That is the kernel's own condition for freeing early. Without that call it looks for a pending SIGKILL in `/proc`.

**Options.** A canary page needs the order in which mappings are freed, which is not promised. `/proc` alone is slower, and misses a fatal SIGTERM that is followed by a release.

**Test.** `tests/cases/moves/reaped-worker-sends-zeros.py`, and a unit test of both ways to ask. The case holds the worker at its exit with `ptrace`, since a real-time spinner would starve other tests.
The kernel's own killer was not tried.

**Cost.** One system call for each read or scan, and one descriptor for each worker. A reader that finds its worker dying may spend the time to free its pages.
