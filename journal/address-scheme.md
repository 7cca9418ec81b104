# Addresses: extents in the directory, lowest place first

## The problem

A thread keeps its addresses when it moves, so they must be free on every node. One fixed slot for each
thread does not fit: 200,000 slots of 2 GiB are 391 TiB, and x86-64 has 128. So each job gets the whole
80 TiB of `EXTENT_SPACE`, and a thread starts with one small extent and asks for more. That leaves two
questions: can the space fragment until a request fails, and who remembers what is taken when nodes die?

## Fragmentation

Extents are powers of two from 64 MiB, aligned to their size, and a request gets the lowest free place.
The usual buddy rule, smallest free block first, wherever it lies, gives no simple bound on height. The
lowest-place rule does: each class adds at most the peak held in that class or larger
(`crates/address/src/bound.rs` has the argument). Fixed regions for each class were the other candidate.
They cannot fragment at all, but with 17 classes each gets under 5 TiB, and 200,000 homes need 12.2.
Neither alternative was built.

From `cargo test -p tidewater-address -- --nocapture` (these do not depend on the machine):

| history | held at most | highest address reached |
|---|---|---|
| 200,000 live ranges, 64 KiB to 2 GiB log-uniform, random deaths, 1,024 TiB handed out | 59.3 TiB | 68.8 TiB, no failure |
| an adversary that pins one extent in every slot of the next class, 7 classes | 1 TiB | 4 TiB (the bound is 7) |
| the bound for 200,000 threads of 8 MB, four bytes of addresses for each byte, classes to 8 GiB | | 58.8 TiB of 80 |

So for the largest quota planned, quota runs out first. The churn's sizes are far past any quota (its
threads average 200 MB), and it is outside the bound; it passes, with 11 TiB to spare, because random
histories are kinder than the adversary.

The bound assumes that addresses are in proportion to charged memory. A program that reserves terabytes
with `PROT_NONE` can still use up its own job's space. Its `mmap` then fails, or if it is a spawn that
finds no home the job fails with a clear error. No other job notices.

## Roomy homes

The first cluster test of a heap that grows to 2,200 MiB and frees it all found 1.2 GiB still charged. Half
the heap was in 64 KiB pieces, which glibc serves from `brk`. When `brk` reached the end of the home, then 256 MiB,
glibc carried on with `mmap`, marked its heap as not contiguous, and never trimmed it again. We had expected
any allocator to be content with extents that are not adjacent. It is, but only on the way up.

`brk` cannot jump to another extent, since glibc works out the new break from the old one. A large home
for everyone does not fit: 200,000 of 8 GiB are 1,563 TiB. So a home is now 2 TiB divided by the number of
living threads, between the least that the program needs and 8 GiB. For 200,000 threads that takes at
most 7 TiB more (a unit test adds it up). With 100 idle threads on a node, page tables went from 608 to 910 KiB,
and moving them all took 37 to 110 ms before and 42 to 109 ms after, on a shared machine at a load of 80.

The test still failed afterwards, and so did its program natively: its first `puts` put a buffer on top of
the heap. With that mended, the freed heap kept 1,147,048 KiB resident in a 256 MiB home, and 1,348 KiB in
a roomy one.

What remains: small allocations past the home are reused by their thread but not returned, so in a job of
2,000 threads a heap of small pieces shrinks only if it stayed under 1 GiB.

## Who remembers

The first design leased blocks of extents to nodes, so that a spawn would need no round trip. Its price
is the cleanup: a dead node's blocks can be reused only after subtracting every extent that some thread,
checkpoint or log elsewhere still names, and a mistake either way is a leak or two threads at one address.

We keep each thread's extents in its directory entry instead, and the allocator is only an index of those
lists, rebuilt by a new leader. Leasing turned out to buy nothing for spawns: a spawn needs a durable birth
record anyway, the home is chosen in that same write, and the parent does not wait for it. Nothing can
leak, because there is no second record to disagree with the first.

What it does cost is one round trip and one catalog commit whenever a thread outgrows its extents.
Measured with the embedded catalog over loopback TLS, on a shared machine at a load of about 5 of 32
(`cargo test --release -p tidewater-controller -- --ignored --nocapture --test-threads 1`):

| request | median | p99 |
|---|---|---|
| a heartbeat, which touches no disk | 0.15 ms | 0.23 ms |
| one `Grow` | 0.47 ms | 0.84 ms |
| 1,000 `Grow`s in one sync | 5.0 ms | 6.2 ms |

A thread pays that at most once for every 64 MiB that it grows by.
