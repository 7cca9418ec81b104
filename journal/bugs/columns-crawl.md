# Without userfaultfd, a mapped input that was read backwards in strides was never cached

**How it showed.** A program read the columns of a mapped matrix of 150 MiB from the bottom up, on an idle node. It did 197 of 2,000 columns in 30 s.

**Found by.** An independent tester.

**Cause.** With 512 runs of readable blocks, [the worker](input-rots-without-userfaultfd.md) filled only the gap from the run before the wanted block. If there was none, it emptied the cache.

**Fix.** It fills the gap to the nearest run on either side, and begins to at half of its limit, which leaves room for blocks with no run near them. It also counts what really takes mappings, which is the edges between readable and absent blocks within an input. So inputs that are wholly present count for nothing, however many they are.

**Test.** `programs/columns-crawl-without-userfaultfd.py` in `tests/cases`. All 2,000 columns now take about a second.

**Cost.** None was measured.

**Later.** The cache was still emptied at 1,024 edges, so a program that went round more than 512 lone places faulted at each. Edges may now take half of the
mappings that the threads leave, which is about 16,000 places, and are given back as threads need them (`programs/lone-places-crawl-without-userfaultfd.py`). Freeing one run at a time was not tried, since such a round would still fault at most of its reads.
