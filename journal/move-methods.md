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
  written during a pass is left for later, and copying stops once a sixth of the thread has been sent in vain.
  A fully hot heap wastes one slice.
- **Post-copy is a last resort.** If its stream breaks, the thread has no whole copy anywhere and goes back to its
  checkpoint. For a small remainder that risk buys nothing: see the second row.

## Many hot threads at once

In `spike-hot`, 500 MB threads stalled for up to 20 s, though a link carries one in 4.2. A scaled copy showed why: four
left one node together, each by post-copy at a quarter of its link, and each stalled for the time of all four. The
"11 GiB sent to displace 4" was mostly other moves: in that copy 4.3 of 13 GiB were the handover, and the rest was
the planner levelling before the spike and regrowing after it.

A thread with over 16 MiB left now waits for a *turn* on both links, running meanwhile, and its stream then takes most
of its tenant's part of each. `cargo xtask bench micro-hot`, eight such threads between two nodes and four, three
alternating runs on an idle VM. The floor is 16.0 s.

| | all at once | in turns |
|---|---|---|
| longest stall, s | 16.8, 16.7, 16.7 | **4.05, 4.05, 4.02** |
| until all are whole, going out, s | 18.7, 18.8, 18.7 | 19.3, 19.3, 19.3 |
| and coming back | 18.3, 18.3, 18.3 | 18.6, 18.6, 18.6 |
| most sent, over a thread's size | 1.08 | 1.08 |

- **Turns can leave a link idle.** They go to whoever asks first, so the last two threads may be for one link, and the wave
  then takes one thread's time longer. With four threads of 250 MB laid out to provoke that, it took 7.0 s instead of 5.
  A version in which threads held back briefly for those between busier links took 7.1 to 7.2, and was dropped: the
  threads that should have gone first were still being pre-copied, and had not asked. The planner, which sees the whole wave, could order them.
- **Waste is seen too late.** A page counted as wasted only once it had been written again. A thread that sweeps at
  twice the link's rate gets there long after, and such threads were sent 1.26 to 1.42 times. A slice now also
  counts against the budget if the thread meanwhile dirtied half as many fresh pages.
- **Waiting can undo a copy.** At first a thread took its turn only after pre-copying. One was sent 1.74 times, most likely
  because it rewrote everything while it waited. Letting those with over a quarter of themselves at stake go without a turn
  brought the long stalls back: threads short of CPU, pre-copied side by side, were sent up to 1.42 times and stalled for 14 s.
  So a thread now takes its turn as soon as it has dirtied 16 MiB, and is pre-copied at the link's full rate. For such
  threads (0.15 CPUs a node, one run each) the longest stall fell from 3.9 s to 0.9, and the bytes sent from 1.17 to 1.07.
  The table above is from before this. One that sleeps through a quarter of its copy still goes without a turn, and
  may cost up to twice its size.
- **Hurrying every pause was worse.** It cut the longest pause of a warm wave from 458 to 186 ms, but raised the p99 of
  small threads from 52 to 107 (one run each). A socket filled at the hurried rate drains at the slow one.

In one run of `spike-hot` at half size, no hot thread was then sent more than 1.22 times or stalled for over 3.7 s, and the
2 GB thread paused for 123 ms. The borrower was packed after 26.3 s against an aim of 24.6: five of the six hot threads
were ordered to one node, whose link was full from the first to the last.

## The bound on bytes

In one `spike-hot` a thread of 8 to 64 MiB was sent 3.55 times its size. No trace was kept, but pages alone could not exceed about 2.3. The solver's ranks
keep up to twice their size in mail, which counted as sent and not as size. Each byte of mail goes once, so **a thread's size now includes its mail**: a change of
yardstick, not a saving. Two real holes were closed with it.

- A thread that waited for a CPU while it was copied, and then rewrote itself, cost twice its size *and* whatever had been wasted before. Up to 64 MiB, no more
  than a thread's size is now sent ahead, the link's help to a disk included. A larger one may still have a sixth and one slice more, or one that writes slowly
  would be left with a long pause.
- A slice was at least 8 MiB, which is all of a small thread. It is now an eighth of the thread, so one that is all hot wastes an eighth.

With `auto`, one run on an idle VM: the slowly written 8 MiB heap paused 13 ms and was sent 1.12 times (7 and 1.21 above), and no heap was sent more than 1.13 times.

## One thread alone: not met

The aim for 8 MiB is 1.2 times a plain TCP copy, which takes 7 ms on the VM used. Of a move's 16.7 ms there, the
request takes 1.2, opening a lane 1.3, starting a worker 3.6, the copy 8.2, the pause 1.1 and the commit 1.3.
Medians of nine, three times in turn:

| | 8 MiB, ms | 64 KiB, ms |
|---|---|---|
| as it is | 19.0, 18.6, 17.0 | 8.4, 8.4, 8.2 |
| one thread receives and another fills (not kept) | 19.2, 20.0, 20.0 | 9.9, 8.8, 9.1 |
| the job's worker is there already | 14.1, 12.9, 12.3 | 5.1, 5.1, 4.1 |
| both | 13.4, 12.8, 12.8 | 4.5, 4.8, 4.9 |

The second thread bought nothing, for a wave at 10 Gbit/s either, so it is the sender that bounds a lane. The third row
is the most that a spare worker could buy: 1.7 to 1.8 times TCP, for an idle process on every node, and nothing for
any thread of a wave but the first. It was not built. What is left is the copy itself, and 4 to 5 ms of round trips
and of commits that P1 needs.

## Wrong guesses

- *Post-copy hides the pause of a hot heap.* Only if the thread walks its memory no faster than the link carries it,
  which is the one row where it wins outright. A thread that writes gigabytes a second waits for nearly every page,
  so it loses about the same time by any method. What post-copy gives it is a turn to answer its mail.
- *Fetching ahead helps random access.* It does not: one fault takes a round trip behind the bytes already in the
  socket, and the thread is whole before it has made much progress.
