# A job computed from damaged code or a damaged mapping, and its node died before anybody noticed

**How it showed.** A node's copy of an input was damaged under a job that had mapped it. The job added it up and took a checkpoint, and the node died. The job went on elsewhere, and succeeded
with a wrong sum. The same happened with constants in the program's own file.

**Found by.** An independent audit.

**Cause.** [Reads were checked](rotten-input-and-a-dead-node.md), but code and mappings were the kernel's cache of the file, which it may read from the disk again at any time. The node read the files back afterwards, and a dead node does not.

**Fix.** Threads no longer map the files. Each worker has one sparse file in memory, its *cache*, and the inputs and every thread's code are mappings of that (`worker::file_cache`). A userfaultfd makes an absent page raise SIGBUS.
The worker then copies that block of 64 KiB from the disk, checks the copy, and puts it in. If the block is damaged the worker dies, the node fetches the file again, and the threads are restored. So damage costs the job only time.

An earlier prototype used private memory, which the node could neither count nor take back. It can do both with a file in memory: one `fstat` gives its size, and the node may punch a hole in it at any moment, since the worker just
loads those blocks again. So a cache has 16 MiB, which counts as its worker's overhead, and the node lends it memory that is free (`node::file_caches`). What is lent still counts as free, and [goes back before a thread
is given it](cache-and-heaps-pass-the-node.md). No quota pays for it, and an input may still be larger than its node.

A whole sealed copy would not fit for such an input, and would keep threads from their memory. fs-verity needs a disk that was formatted for it. Neither was built.

**Test.** `mapped-input-rots-and-its-node-dies.py` and `code-rots-and-its-node-dies.py` in `tests/cases/control`, and `tests/cases/programs/mapped-input-outgrows-the-node.py` for the memory.

**Cost.** These were measured once, on a crowded machine, with an input of 256 MiB.

| | before | now |
|---|---|---|
| The first pass over a mapping, in each new worker | 0.01 s | 0.3 s, and 0.2 s for the second while the cache's room grows |
| Later passes, if it fits in the node's free memory | 0.001 s | the same |
| A pass, if it does not | 0.001 s, while the machine had undeclared memory to cache it in | 0.4 s |
| A read at a random place, if it does not | under 1 µs, likewise | **63 µs** |

So a program that looks up a large table at random is very slow on a node whose memory is all given to threads, and the planner does not know that. Jobs that have the same input no longer share its pages.
A node keeps one more descriptor for each worker. A job no longer waits at its end for its files to be read back. The kernel counts a cache once for each thread in a worker's `RssShmem`, so the node, the soak and the benchmark of idle threads leave that figure out, and count the files themselves. A scenario's figures for memory do not yet count them.

A node without userfaultfd had no cache until [a later fix](input-rots-without-userfaultfd.md).
