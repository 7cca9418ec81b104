# Stop-and-copy, pre-copy or post-copy

**Problem.** A thread's move should keep it from running only briefly, and must end in bounded time and bytes
however fast it writes. No one method does both for every heap.

All three are built, and a node's `--move-method` forces one. `cargo xtask bench micro-methods` moves one thread
over a link shaped to 1 Gbit/s. One run, on a busy machine (load average 50 on 32 cores). Each cell is the pause
in ms, faults' stalls included, and the bytes sent over the thread's size.

| heap, and how it is written | stop | pre | post | auto |
|---|---|---|---|---|
| 8 MiB, at a tenth of the link's rate | 79, 1.00 | 9, 1.23 | 63, 1.00 | **7**, 1.21 |
| 8 MiB, flat out | 81, 1.00 | 78, 1.00 | 72, 1.00 | 79, 1.00 |
| 128 MiB, 4 MiB of it flat out | 1,163, 1.00 | 48, 1.03 | 1,022, 1.00 | **48**, 1.03 |
| 128 MiB, at a tenth of the link's rate | 1,159, 1.00 | 15, 1.13 | 1,072, 1.00 | **16**, 1.13 |
| 128 MiB, swept at the link's rate | 1,162, 1.00 | 753, 1.20 | 19, 1.00 | **29**, 1.22 |
| 128 MiB, swept flat out | 1,165, 1.00 | 1,163, 1.06 | 1,091, 1.00 | 1,077, 1.07 |
| 128 MiB, at random, flat out | 1,174, 1.00 | 1,164, 1.07 | 1,168, 1.00 | 1,169, 1.10 |

## What was chosen

`auto` pre-copies while that pays, then sends what is left in the pause if it is at most 16 MiB, and after the
thread otherwise. It is within a few ms of the best method in every row, for at most 22% more bytes.

- **Hot pages are skipped, not resent.** Classic pre-copy sends everything and then what changed, so a fully hot
  heap costs twice its size before anyone learns that it is hot. Here the kernel is asked between slices, a page
  written during a pass is left for later, and copying stops once a fifth of the thread has been sent in vain.
  A fully hot heap wastes one slice.
- **Post-copy is a last resort.** If its stream breaks, the thread has no whole copy anywhere and goes back to its
  checkpoint. For a small remainder that risk buys nothing: see the second row.

## Wrong guesses

- *Post-copy hides the pause of a hot heap.* Only if the thread walks its memory no faster than the link carries it,
  which is the one row where it wins outright. A thread that writes gigabytes a second waits for nearly every page,
  so it loses about the same time by any method. What post-copy gives it is a turn to answer its mail.
- *Fetching ahead helps random access.* It does not: one fault takes a round trip behind the bytes already in the
  socket, and the thread is whole before it has made much progress.
