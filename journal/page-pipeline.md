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

A move of 64 KiB went from 1.53 ms of CPU to 1.18.
