# `rdtsc` faulted after a resume

**How it showed.** A program read the counter in a library that was an input. After `suspend` and `resume` it died with status 139.

**Found by.** An independent tester of moves and recovery.

**Cause.** The node puts pages in place before it tells the worker. So the thread ran code that the worker could not read yet, and "cannot read" passed for "not `rdtsc`". `cpuid` had the same test.

**Fix.** On such a fault the worker first waits for the instruction's pages, and then lets it fault again.

**Test.** `tests/cases/continuity/rdtsc-faults-after-a-resume.py`.

**Cost.** None.
