# Under a `ulimit -f`, a job with many tiny inputs waited for ever

**How it showed.** Nodes had a `ulimit -f` of 200 MiB, and a job had 110 inputs of 10 bytes. Every node gave it back, saying that its files passed the limit.

**Found by.** An independent tester.

**Cause.** [The cache of checked blocks](input-rots-without-userfaultfd.md) is one file, which was laid out like the inputs' addresses. Those are at least 2 MiB apart.

**Fix.** Each file begins at the first whole block after the one before (`worker::cache_layout`). Addresses are as they were.

**Test.** `control/inputs-together-pass-ulimit.py` in `tests/cases`, and the layout's own test.

**Cost.** Putting a block in takes one more binary search, which was not measured. Each file still counts against the limit in whole blocks of 64 KiB.
