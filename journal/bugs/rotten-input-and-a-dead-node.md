# A job read a damaged input, and its node died before anybody noticed

**How it showed.** A node's copy of an input was damaged under a running job, which read it and took a checkpoint. The node died. The job went on elsewhere, and succeeded with a wrong sum.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Files were checked before a job began and [read back afterwards](cached-input-rots.md), but the kernel may read a page from the disk at any time between. A dead node reads nothing back.

**Fix.** When a node checks a file's digest, it also makes a checksum of each 64 KiB, and keeps those in memory. A worker copies each block that a thread reads, and checks the copy before the thread sees any of it (`worker::job_files`).
If it is damaged the worker dies. Its node then fetches the file again, and the threads are restored. So damage now costs such a job only time, where it used to fail it.

A job was still failed for damage to its program, or to an input if it has mapped any. Each thread's record says whether it has, and the worker tells the node.

**Tests.** `input-rots-and-its-node-dies.py` and `cached-input-rots.py` in `tests/cases/control`. The tests of reading back now use a program that maps its input.

**Cost.** A read takes one more copy and a hash. In one trial, 256 MiB took 40 ms instead of 28, and a small read at a random place 7.8 µs instead of 2.5. The checksums take 64 KiB for each gigabyte, in the node and in each worker. After any worker's death its node
checks the job's files again before it starts another. The record, the worker's greeting and the shared page changed.

**Code, and inputs that are mapped, were [fixed later](mapped-input-rots.md).** Their pages went from the kernel's cache to the program with no step between. It took rot, a shortage of memory that evicts that page, and
the node's death before it next read the file back. These ways to close that were weighed, and the first was built as a prototype.

| design | why not |
|---|---|
| Map anonymous memory, fill it with checked blocks through a userfaultfd, and let the kernel evict them (`MADV_FREE`). | It works, and evicted pages fault again. But a first touch takes 1.25 s for each gigabyte before any hashing, against 5 ms now, in every worker that a job starts. The kernel counts those pages as the worker's own, and telling them apart takes 31 ms for each gigabyte. So the node could neither weigh workers five times a second, nor excuse that memory without letting a hostile one hide as much. Code is mapped once for each thread, and cannot be shared in this way. |
| Keep every file in locked memory. | An input may be larger than a node's memory, and is charged to no quota. To do so only while memory is free would help only when nothing is evicted anyway. |
| Read the files back before a checkpoint counts. | Moves, exits and the mail of a child that is never replayed would carry the damage past it. To hold those too would take half a second for each gigabyte, for each message. |
| Have the file system check each page (fs-verity). | This would close it, but only on disks that were formatted for it. It was not tried. |
