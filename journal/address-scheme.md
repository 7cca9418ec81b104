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
