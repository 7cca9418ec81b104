# On a node without userfaultfd, a job computed from a damaged input and succeeded

**How it showed.** A node was denied userfaultfd, or had a `ulimit -f`. Its disk damaged a program or a mapped input under a job, and it died before it had read that file back. The job went on elsewhere, and succeeded with a wrong sum.

**Found by.** A developer, by reading.

**Cause.** Such a node had no [cache of checked blocks](mapped-input-rots.md), so its threads mapped the files on its disk.

**Fix.** Every worker now has a cache. It is only as large as the job's files, so a `ulimit -f` no longer rules it out. Without userfaultfd, the worker protects the absent blocks of inputs with `mprotect`, and loads one when a
read raises SIGSEGV (`worker::protected_blocks`). It keeps at most 512 runs of blocks, since each takes two mappings, and past that it fills the gaps between them. Code is mapped once for each thread, so the program is copied and checked
whole before anything runs. The node cannot free blocks of such a cache, since threads would read zeros there. It tells the worker to, and kills one that has not after 30 s.

Damage now costs a job only time on every node, so the code that read files back after a job, and failed it, is gone.

**Test.** `control/input-rots-on-a-node-without-a-cache.py` and `programs/mapped-input-without-userfaultfd.py` in `tests/cases`. `cached-input-rots.py` and `input-rots-in-a-short-job.py` allowed or wanted a failure on such a node, and now want the right sum.

**Cost.** Only nodes without userfaultfd pay. These were measured once, on a crowded machine, with an input of 256 MiB. The first two to four passes over a mapping take 0.1 to 0.5 s each, and later ones 0.001 s if it fits in the node's free memory.
If it does not, each pass takes 0.4 s, and a read at a random place 85 to 160 µs, or up to 640 µs among six threads.

Each such worker holds its whole program in memory, outside any quota. A node gives a job back if the program is over 16 MiB larger than its free memory, or if the job's files together pass its `ulimit -f`. (Later fixes changed [the program's part](programs-pass-the-quota.md), [the gaps](columns-crawl.md) and [the cache's size](inputs-pass-ulimit.md).) A worker may call `pwrite` on its cache.
A sync, a worker's greeting, the messages to a worker and a thread's record changed shape.
