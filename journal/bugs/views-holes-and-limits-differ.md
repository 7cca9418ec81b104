# Views, holes, link counts, `statfs` and limits on CPU time differed from Linux's

**How it showed.** A writable private mapping missed later writes to its file. A write under a fixed or executable shared mapping failed. A mapping past its file's end showed zeros, and took stores that were lost.
Sparse files showed no holes, every folder had one link, a pipe was on a tmpfs, and `ulimit -t` never ended a loop.

**Found by.** Independent testers of programs, and the Linux Test Project.

**Cause.** Each was left out of the worker's small Linux. Nothing told which pages of a private view had been stored to.

**Fix.** The first store to each page of such a view faults and is noted, and the other pages are read again after a write. So are fixed and executable views. Comparing pages with the file was not built, since a store of the same byte also ends the sharing.
Pages past a file's end are guarded, and their fault is a SIGBUS. Holes are listed for each file. A limit on CPU time is a timer for the earliest moment at which it could be reached.

**Test.** `tests/cases/programs/views-holes-and-limits-match-linux.py`.

**Cost.** The record grew. A first store to a page of a private view of a written file takes a fault, for the first 16 MiB. A process that computes up to its limit on CPU time takes a few checkpoints. The list of views is searched more often, so 10,000 private views take 2.5 s to make, up from 0.3 s.

A later tester found that guards were set again in the middle of a copy from a protected file, which gave `EFAULT`. None is set now while a block is lent.

**What was left.** Stale private views, holes past the list's limits, `mincore`, system time and two protections of one page. [A later entry](../views-and-holes.md) takes those up.
