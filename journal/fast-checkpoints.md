# Fast checkpoints

All figures are from a crowded 32-core VM, with two nodes of one CPU on its one disk. Old and new builds ran in turn. Most runs had idle priority beside a whole test suite,
so the counts of writes and the CPU times say more than the slower times do.

## The problem

A tenant that waits in `checkpoint()` cannot use its share. With 256 MiB changed, that took 0.8 s or more, because the steps ran one after another. The owner faulted in a buffer,
copied the thread into it, and then stood still whenever a disk wrote a chunk. So did the other replica.

## The floor

A throwaway C probe wrote two files of 256 MiB at once by direct I/O, and synced them. Three runs, in ms, each just before a row of the results below:

| request, and how many in flight for each file | new blocks | over old ones |
|---|---|---|
| 256 KiB, one | 556, 312, 333 | 320, 243, 303 |
| 512 KiB, one | 361, 276, 308 | 399, 222, 273 |
| 4 MiB, one | 420, 274, 361 | 342, 228, 349 |
| 512 KiB, four | 329, 254, 307 | 319, 223, 288 |

So the target, 1.2 times the floor, is 0.33 to 0.43 s. Requests of 4 MiB gain nothing here once the disk is kept busy, and a log's sync would wait eight times as long behind one.

## What was built, and what each part gains by itself

A throwaway build had a switch for each. A thread rewrote 248 MiB and waited for a checkpoint, four times. The first column is the fastest checkpoint of each of three runs, of which the second was the quietest.

| change | ms | the nodes' CPU, s | write calls |
|---|---|---|---|
| none | 1,770, 838, 885 | 4.3, 3.5, 4.2 | 16,100 |
| A stream queues its chunks for the disk, and goes on. | 1,520, 615, 869 | 4.0, 3.2, 4.0 | 11,400 |
| A whole chunk is written from the buffer that it came in, as one request. | 2,222, 675, 907 | 3.5, 2.9, 4.0 | 12,200 |
| Pages are hashed with the widest vectors. | 814, 755, 1,136 | 3.4, 3.2, 4.8 | 16,200 |
| Pages are written ahead of the pause, so there is no large buffer. | 736, 627, 904 | 3.0, 2.6, 3.7 | 16,100 |
| all four | 318, 447, 453 | 1.9, 2.6, 2.9 | 7,200 |

Write calls include those that wake another kernel thread. The hash's gain is within the noise.

A waiting thread could simply have been frozen while its pages were sent. But a node cannot tell whether its other pthreads are running, and a slow link would stop them for seconds.
Pre-copying finds that out for itself. It scans less often while the thread is quiet, since each scan costs as much as the thread is large.
A thread that rewrites its pages meanwhile pays a fault for each, so it is buffered the next 15 times, as all were before.

## Results

| medians, ms | before | after |
|---|---|---|
| 256 MiB changed | 898, 811, 1,589 | 542, 384, 479 |
| the nodes' CPU for each | 890, 880, 930 | 660, 580, 690 |
| 16 MiB | 80, 64, 93 | 34, 27, 33 |
| 1 MiB | 14, 7.1, 7.4 | 6.1, 4.5, 6.4 |
| 18 MiB over 1 Gbit/s, where the wire takes 151; one run | 415 | 212 |
| the longest stop in 7 s of timed checkpoints, of a thread that sweeps 200 MiB in 2 s | 47, 89, 45 | 13, 11, 56 |
| the same, if it sweeps them in 0.2 s; one run | 45 | 97 |

**The target is missed:** 256 MiB takes 1.4 to 1.6 times the floor. Hashing and the merge's reads of the indexes still take turns with the writes, which is the next thing to look at.
The stops include the times when the machine ran something else. The last row may be that, or the price of one try in 16 at writing ahead.

Each stream may now hold 1.25 MiB in place of 0.75, and a node 3 MiB more. A neighbour's logged round trip, beside checkpoints back to back, took 3, 28, 2, 22 and 20 ms before, and 24, 4, 30 and 21 after. A fifth run after had not ended in 20 s.
Most of that is the machine's noise, but it **could hide a real cost**, since the disk now idles less. `micro-neighbour` on a quiet machine would tell.

### Checked again

Old and new ran in turn, twice, on quiet cores of a busy VM. A thread had 200 MiB, and its timed checkpoints came every 1.5 s.

| ms | before | after |
|---|---|---|
| four awaited checkpoints | 592 to 776, and 879 to 1,074 | 495 to 822, and 385 to 464 |
| the four longest stops, if it sweeps its heap in 2 s | 29 to 35, and 32 to 38 | 11 to 16, and 10 to 46 |
| if it sweeps it in 0.2 s | 26 to 38, and 29 to 49 | 47 to 54, and 30 to 53 |

So the 97 ms did not come back. A hot writer is buffered by the same code as before, and its stops may still be longer: two runs cannot tell.
`starved/neighbour-pays-for-checkpoints` had failed once, on a loaded machine. It takes the two cores to deliver 1.7 CPUs at least, so load alone can fail it. On quiet cores it passed three times of three.

## The log has no sync to spare

A logged round trip was thought to wait for two syncs in each append. 500 trips made 2,049 syncs: each of the two ranks appends once, and each append is synced once on each replica, at the same time.
Dropping either would leave what has been shown on one disk, so nothing was changed.

A trip took 1.7 to 2.1 ms in the quieter runs, and 1.0 to 1.2 at best. Two bare syncs at once took 270 µs, so the disk is 0.54 ms of that, and the rest is mostly wake-ups. The target of 1.5 ms is missed.
Leaving out the mark and the tally gave 242 µs, and direct I/O with `O_DSYNC` 217. Neither is worth giving up the means to [tell rot from a torn write](torn-sectors.md).

## A wrong guess

That giving the heap's free space back between checkpoints slowed the next one. With that switched off, 248 MiB took 631 and 473 ms, against 566 and 540.
