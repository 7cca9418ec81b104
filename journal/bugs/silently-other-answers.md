# Five calls gave other answers than on Linux, and said nothing

**How it showed.** `select` did not count its timeout down, so a loop until that was zero never ended. `ru_maxrss` was the present use of memory. A pthread's CPU time was that of all of them.
`TZ=Asia/Tokyo` gave UTC. `/dev/fd/1` did not exist.

**Found by.** An independent tester.

**Cause.** Each was a short cut in the worker's small Linux.

**Fix.** `select` leaves a timeout of zero. The worker keeps each thread's peak of memory, and each fibre's CPU time. `/dev/fd/N` and `/proc/self/fd/N` lead to their descriptors.
Time zones and locales are the node's files, which no thread may see, so a thread that looks for one is now told so once, with what to do instead.

**Test.** `tests/cases/programs/silently-other-answers.py`.

**Cost.** The record changed. The time was not measured.
