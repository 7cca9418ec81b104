# A cache of checked blocks took its node past `--memory`

**How it showed.** Eight ranks read a mapped input that nearly filled their node, and then filled their heaps. For some tenths of a second a node of 512 MiB held over 700.

**Found by.** An independent tester.

**Cause.** The [cache](mapped-input-rots.md) borrows free memory. A thread was given that memory at once, and the cache was trimmed afterwards, in a race with all the runners. A trim that was under way also ignored a room that had shrunk again.
And a worker that went on reading grew its cache back, since the two blocks that it freed for each new one were often those that the node had freed already.

**Fix.** An allocation, a birth, a restore or an arrival first shrinks the caches' rooms, and then waits until the kernel's count shows that the memory is vacant (`node::file_caches`). A checkpoint's buffer takes only vacant memory. A trim follows the latest room, and a worker that is past its room frees up to 128 blocks for each new one.
Nobody waits for over ten seconds, or a hostile worker could hold up other tenants by filling its cache again and again.

Room for mail is still given at once, while the caches shrink. No case has shown mail to outrun a trim, and none has tried.

**Test.** `tests/cases/programs/cache-and-heaps-pass-the-node.py`. The node held 723 MiB before, and 473 now.

**Cost.** A thread that needs memory which a cache holds waits for the trim, in steps of 50 ms. A checkpoint beside a full cache has a smaller buffer. Neither was measured. No format changed.
