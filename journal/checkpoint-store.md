# The checkpoint store

A node keeps checkpoints and logs for up to tens of thousands of threads, of 100 KB to many GB. Three
things pull against each other. A send waits for a log append, so appends must be quick. A warm move
loads most of a thread from this store, so reads must run at the disk's speed. And no loss of power
or damaged sector may ever show an older state as if it were the newest.

All figures are from one 32-core VM with one virtio disk and ext4, which others were using at the time
(load average 1 to 12). The disk's own speed drifted between 1.3 and 2.1 GB/s from minute to minute,
so compare only neighbouring rows.

## What the disk gives

A throwaway C probe moved 64 files of 8 MiB with a cold cache, while another thread wrote 4 KiB to a
preallocated file and synced it. On a quiet disk that sync took 0.15 ms, and 0.3 ms at p99.

| I/O | request | threads | MB/s | CPU s/GB | sync p99, ms |
|---|---|---|---|---|---|
| buffered write, then sync | 1 MiB | 6 | 1,626 | 0.84 | 17.6 |
| direct write | 1 MiB | 6 | 1,123 | 0.17 | 13.3 |
| direct write | 256 KiB | 2 | 1,209 | 0.27 | 3.7 |
| buffered read | 1 MiB | 1 | 1,101 | 0.49 | 5.8 |
| buffered read | 1 MiB | 6 | 1,465 | 0.47 | 84 |
| direct read | 1 MiB | 1 | 1,774 | 0.13 | 1.6 |
| direct read | 1 MiB | 24 | 1,545 | 0.15 | 52 |
| direct read | 256 KiB | 1 | 1,748 | 0.18 | 0.55 |
| direct read | 256 KiB | 6 | 2,414 | 0.22 | 2.2 |
| direct read | 4 KiB | 1 | 77 | 6.2 | 0.31 |
| direct read | 4 KiB | 8 | 227 | 5.8 | 0.59 |

I expected to need a deep queue, and perhaps io_uring. That was wrong: one large request at a time
nearly fills this disk, and depth buys little but a longer wait for the log. Direct I/O takes about a
third of the CPU and leaves nothing in the page cache. A request costs about as much as 20 pages of
transfer, so a reader goes straight through gaps of up to 16 pages.

## The layout

| option | why not, or why |
|---|---|
| a file for each save | A file sync and a folder sync for each thread, so no batch of 64 checkpoints can share one. |
| a file for each thread, updated in place | Always contiguous, but a torn update destroys the only local copy, and an open reader is disturbed. |
| pages and logs in one log | Appends queue behind pages. |
| **one copy-on-write heap, and a journal** | Two descriptors and two syncs a batch, however many threads. Chosen. |

Only the last was built. Each save adds a layer to the thread's stack. When the layers hold half as
much again as the thread has, a background merge copies the live pages out of the sparse ones. Only
layers' extents are in memory; page checksums are on disk beside the pages.

## Telling a torn tail from damage

The usual log stops at the first bad checksum. A flipped bit in the last confirmed record then looks
like a torn write, and the holder shows a shorter log as if it were whole. A commit mark would settle
it, at the price of a second sync on every append. Instead the journal is filled beforehand with
*checksummed blank sectors*. A disk writes a sector whole or not at all, so a loss of power leaves
every sector valid, and an invalid one is damage. That costs no extra sync.

The price is coarseness: the store cannot tell whose record a damaged sector held, so it declares
itself a new, empty disk and its threads are copied again. A disk that tears *within* a sector would
be treated the same way, which loses a copy but never gives a wrong answer.

## How many requests in flight

`cargo run --release -p tidewater-storage --example measure -- 24`: six stores on the one disk, 144
threads of 8 MiB, and a seventh caller appending. Loads by four callers a store, two runs each:

| reads in flight for each store | MB/s | append p50, ms | append p99, ms |
|---|---|---|---|
| 4 (my first guess) | 1,916 and 1,498 | 9.4 and 10.9 | 16.3 and 17.7 |
| 2 | 1,699 and 1,499 | 4.0 and 5.0 | 6.9 and 9.0 |
| 1 | 1,760 and 1,710 | 1.7 and 1.7 | 2.7 and 2.6 |
| **1 to 8, by latency** | 2,008 and 1,883 | 1.9 and 1.8 | 4.1 and 3.3 |

One is best here, but would starve a disk that is really parallel. So the number rises while requests
take under 0.5 ms and falls when they do not. I had no such disk to try it on. With the heap's writes
buffered instead of direct, full saves ran as fast (1,821 MB/s) but appends took 34 ms at p99, against
3.1 and 7.6.

## Where it stands

| the same command, two runs | MB/s of pages | append p99, ms | on disk, over the threads' size |
|---|---|---|---|
| quiet (p50 0.15 and 0.23 ms) | | 0.40 and 0.47 | |
| full save | 1,864 and 1,846 | 7.6 and 3.1 | |
| load | 2,037 and 2,003 | 5.7 and 3.0 | |
| load after 1 delta of a random tenth | 2,042 and 1,815 | 3.3 and 3.0 | 1.10 |
| load after 4 | 1,421 and 1,425 | 18.2 and 4.0 | 1.41 |
| load after 8, with a merge between | 1,556 and 1,511 | 4.6 and 3.1 | 1.24 |

So 1,000 threads of 8 MB take at least 4 s to load on this machine, however many nodes share the work,
and longer by the share of dead pages that a reader passes through. On separate machines each node
has a disk to itself.

## How it is tested

`crates/storage/tests/chains` flips bits, truncates, tears batches and fills a filesystem. Its
`power_loss` test (root only, so ignored by default) shuts ext4 down without flushing, 100 times, under
four writers, and nothing confirmed was lost. To see that it can fail, I removed the heap's sync (caught
in 0.4 s) and then the folder's (caught in 1.7 s). It does not lose what a device has cached.

That test failed once by its own fault. Another process had copied its mount into a new namespace, so
the dead filesystem outlived its unmounting and was mounted again, still dead. Doing so on purpose gave
the same backtrace and the same leftover mount. The test now runs in a private namespace, with the same
workload, seed and checks, and passes under that interference.

`crates/cli/tests/cluster/disks.rs` does the same to whole clusters. A deterministic program hides a
rollback, since it prints the same lines again, so these tests run one that folds the clock into its
state. Two planted bugs were caught: believing a restarted holder alone, and skipping a page's checksum.

## What running it showed

- A node that was replaced as a holder while it was down never heard so, and kept its copies until the
  job ended. Holders now show owners what they keep, and owners dismiss what is no longer named.
- A thread of 1 GiB that rewrote a tenth of itself between checkpoints, back to back, took 2.4 to 3.4 GB
  on each holder. That is the bound at work: merges lag, and a save waits for one only at four times
  the thread's size.
- With 1,500 tiny threads checkpointing as fast as they could, three nodes confirmed about 5,000
  checkpoints a second in all. About 28% of a node's CPU went to direct reads and writes of a few pages
  each. Packing a batch's heads and small layers into one request is the next thing to try.
