# Lengthening a result passes the limit on storage

**How it showed.** A file is cut short and later made large by `truncate`. If its job is cancelled near the limit, results are lost.

**Found by.** Reading the code, after an independent tester's random calls under a limit.

**Cause.** A large file's new part is taken for a hole. But what it still has in memory past its old end is delivered as zeros by a stopped thread.

**Fix.** None, and the bug is open.

**Test.** `tests/cases/files/lengthened-result-passes-the-limit.py`, which is expected to fail.

**Cost.** None.

**What failed.** Checking that part as growth refused a right program, whose exit turns the zeros into holes. About one in 20 random mixes of links, mappings and truncations under a tight limit also fails as it delivers. Neither that check nor keeping a mapped file's blocks at its exit mended those. One ends by mapping a large file with three names, whose chunks had counted once and whose memory counts for each. Another is unexplained.
