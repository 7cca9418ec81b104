# A worker was killed for the page tables of its mapped inputs

**How it showed.** A job with a quota of 16 MiB read a little of every part of 48 GiB of mapped inputs. Its worker was killed 25 times for taking memory unasked, and the job failed.

**Found by.** An independent tester.

**Cause.** With the [cache of checked blocks](mapped-input-rots.md), a worker maps each input twice. That takes 4 MiB of page tables for each GiB that is read. They were never freed, and passed the worker's allowance of 128 MiB.

**Fix.** Once a worker has read blocks in 8 GiB of its files, it drops both mappings' pages with `MADV_DONTNEED`, and the kernel frees their tables (`worker::mapped_files`). The cache keeps its blocks.
A larger allowance would not do: a tenant can name one file many times, and so take a node's memory for nothing.

Only a kernel with `CONFIG_PT_RECLAIM`, which came with Linux 6.14, frees the tables. On an older one such a job still needs a quota of 4 MiB for each GiB of input beyond about 30. Mapping the cache afresh would work there,
but other runners could touch it before it was registered, and read zeros. Blocks that stay in the cache get their tables back when they are touched again, which is at most 2 MiB for each GiB.

**Test.** `tests/cases/programs/vast-inputs-kill-their-worker.py`.

**Cost.** A job with over 8 GiB of inputs takes minor faults again on its cached pages, each time that it has loaded blocks in that much of them. That was not measured. No format changed.
