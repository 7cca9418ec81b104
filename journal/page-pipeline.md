# One pool for the work of carrying pages

## The problem

Bulk streams blocked, so each took kernel threads of its own: six for a move, and one at each end for a checkpoint. One large thread
went down one stream, at about 1 GB/s however many cores its nodes had. A link of 100 Gbit/s carries twelve times that.

## What was built

Streams are now tasks. Moves, checkpoints, restores, repairs and parking run on one pool, which has at most a thread for each core
for moves, as many for checkpoints, and 16 for the disk. A tenant that has none always gets one. The options were weighed by reasoning, and only the chosen ones were built.

| question | chosen | rejected |
|---|---|---|
| Who waits for the sockets? | Each kernel thread has its own reactor, so a packet wakes only the thread that reads it. | One reactor and a shared queue, which adds a wake-up to every wait. Wake-ups already led the profile. |
| Whose are the threads? | One tenant's each. A worker can hold up reads of its own memory, and so delays only its own tenant. | Threads that serve all tenants. |
| Where does the disk block? | On threads of another kind, a chunk at a time. A batch of small checkpoints is written and synced in one go. | On the streams' threads, where a hung disk would stop the moves that empty its node. |
| How are stripes ordered? | By a barrier before and after each step of the move, within which no page comes twice. `protocol::migration` and the simulator need not know of stripes. | A version for every page. Or a fixed stream for each address, at the pace of the slowest. |
| How are pieces dealt? | 2 MiB at a time to the freest stripe, and to the lane itself when all are busy. | |

Two other things had held one thread to one core. Every read and fill was under the thread's one lock, which is now shared. And pre-copying
scanned the whole thread after each 64th of it, so slices now grow with the streams.

Fault campaigns have only small threads, so their build stripes any copy of 64 KiB, where a release begins at 8 MiB.

## Figures

`cargo xtask bench micro-large` and `micro-tiny`, on nine cores of a crowded 32-core VM, with TLS and the sandbox on. Each is the median of three moves.

| one thread of 2 GB, between nodes of | before: GB/s, and against as many plain TCP copies | after |
|---|---|---|
| 1 core | 1.38, 1.30 | 0.83, 0.81 |
| 2 cores | 1.01, 0.52 | 1.91, 0.95 |
| 4 cores | 1.08, 0.33 | 3.21, 0.97 |

Three more runs gave 1.27 GB/s before, and 1.00 and 1.21 after, on one core; and 1.18 before, and 2.09 and 1.12 after, on two. The last of each was under a profiler.
So a single core may have lost a little. Nodes of eight cores were not measured. While 540 jobs were drained onto one node, it had up to 151 kernel threads before, and 21 after.

**Two targets are missed.**

- The nodes' CPU for each GB is 1.2 to 1.7 times that of a plain copy, against 1.2 to 1.4 before and a target of 0.9. That leaves out the source's freeing of the memory.
  The largest part, 22%, is the kernel's zeroing of each new small page. AES is 14%, so aws-lc could save about 6% at the price of a large C library, and
  it was left out [until later](crypto-library.md). The copies into and out of TLS records are 2%, and were left in. Huge pages are the next thing to try.
- A move of 64 KiB went from 1.53 ms of CPU to 1.18, against a target of a quarter. The streams take 44% of that, the sessions 26% and the workers 30%, with no
  function above 4%. Offers now leave together, but a lane still freezes and releases one thread at a time.
