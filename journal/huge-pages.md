# Huge pages

**Problem.** Random reads of 1 GiB took 1.65 times as long as natively with huge pages, and 2.3 times in a mapped input. Workers had them
turned off, because ones that came unasked [zeroed a buffer and got workers killed](bugs/huge-pages-zero-a-buffer.md).

A *span* here is the aligned 2 MiB that one huge page maps. The figures are from a busy AMD EPYC VM whose kernel is set to `madvise`.

## When a heap gets them

| option | outcome |
|---|---|
| `MADV_HUGEPAGE` on every large mapping | A trial reached native speed until the first checkpoint. But one touch brings 2 MiB, so a sparse table's memory and first checkpoint would grow up to 512 times. |
| The same, only just ahead of where a thread is filling densely | Not built. It would also make first touches cheaper. Once a span is huge, only reading it can tell whether the fill is still dense. |
| **`MADV_COLLAPSE` on spans that are already dense** | Chosen. It costs a copy, and adds at most a seventh, all within the thread's charge. |

Threads' mappings opt out, and the process has huge pages turned off except during a collapse or an arrival. So a machine that is set to
`always` should behave as this one does. None was at hand.

A thread promotes each of its bytes once in up to a third of its time, and anything more in a thirty-second. The first version only ended each step
after 1 ms. One collapse sometimes took 6 ms or more, as explained below, and a thread then lost three quarters of its time for seven seconds.
Steps are charged by CPU time. By the wall clock, a runner that lost its core during one paid for the wait 32 times over.

In one run of that version, with a checkpoint every 6 s, a random read of 1 GiB settled at 226 to 315 ns after 3 s, where a native heap in huge pages took 293 to 306.
A mapped input settled at 266 to 334 ns after 8 s, against 242 to 274. Random updates took 11 to 36 ns between checkpoints, against 9.
`cargo xtask bench micro-random-access` makes the same comparison.

## Tracking writes

| option | outcome |
|---|---|
| Fault on a write, and unprotect 2 MiB | A trial kept the huge pages. A sparse writer's checkpoint would grow 512 times. |
| Leave spans unprotected, and compare hashes of small pages | Not built. Each checkpoint would read the whole heap. It is the only way in which a sparse writer would keep them all. |
| **Track as before, and promote again** | Chosen. The kernel splits the mapping at the first write. A span is promoted again once 7/8 of it is written, or once a checkpoint has left all of it clean. |

A thread that writes one page in each span of 48 MiB sends 0.21 MiB for a checkpoint, and sent 0.02 MiB for a warm move. The price is that it has
small pages from each such write until its next checkpoint. A dense writer still takes a fault for each small page after a checkpoint.

A clean span is unprotected while it is promoted, so a scan at that moment found all 2 MiB of it written. One warm move sent 2.02 MiB for that.
Making scans wait for promotions would lengthen pauses. Instead the worker names the span in the page that it shares with its node, and begins on none during a scan.
The scan counts a named span as clean, and leaves its marks alone, so no write can be lost.

## Two traps in the kernel

- Freeing part of a huge page frees nothing until memory is short, and the rest counts for no process. So the worker splits it at once, with `MADV_COLD`.
- Punching part of a huge page out of a file in memory writes zeros there, and leaves them if the split fails. A thread would read them as its input.
  So the cache frees whole spans, in the worker and in the node.

## Moves

`UFFDIO_COPY` makes only small pages. So an offer names the spans that the thread has in full, the worker opts them in, and the node writes them with
`process_vm_writev`. Pages that are loaded after the landing are small, and are promoted later.

**This VM gives free blocks of 2 MiB back to its host,** and touching one again costs about 3 s a GB, natively too. Small pages come from fragments that
it has kept. The nodes' CPU seconds for one move of 1 GB:

| | source | destination | moves |
|---|---|---|---|
| small pages | 0.46 to 0.70 | 0.51 to 0.77 | 8 |
| huge pages, in the quicker moves | 0.38 to 0.59 | 0.35 to 0.73 | 4 |
| huge pages, in the others | 0.44 to 0.72 | **1.3 to 3.5** | 4 |
| small pages, later, on a busier machine | 0.64 to 0.95 | 0.72 to 0.98 | 12 |
| huge pages with the fallback, in turn with those | 0.58 to 0.75 | 0.71 to 1.6, median 0.83 | 12 |

So a node times those writes, and falls back to small pages while they are slow. In the last row it did so for over nine tenths of each thread.
On 32 cores with a busy host, twelve moves of each kind took 2.4 to 3.7 s of CPU with small pages, and 2.6 to 3.4 with about half in huge ones.
So no gain is shown, and the target of 0.9 times a plain TCP copy is missed.

## Refusals

The kernel may refuse a collapse for a moment. With one try, 12 jobs on a busy machine lost 21 of their inputs' 576 spans for good, and one job lost four. With four tries they lost four in all.

## Not done

Each worker still has its own cache, and an input's first touch costs what it did. The stack, and files that a thread has written, are not promoted.
