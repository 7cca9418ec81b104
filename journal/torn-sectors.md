# Torn sectors

## The problem

The store's journal packed its batches into sectors of 512 bytes, and took any sector with a bad checksum for rot, which gives up the whole store. Most disks write 4 KiB at a time.
An independent review saw that one power cut could so cost a node every checkpoint, and a blackout could do that to both holders. The test in `torn.rs` showed it at its first append.

Opening a store had the same fault: it wrote the whole journal again, in place.

## Options

| option | verdict |
|---|---|
| Start each batch on a page, and nothing more | Not enough. The torn page is still garbage, and still counts as rot. |
| Also forgive garbage in the last batch | Rot in a confirmed batch would pass for a shorter journal. |
| A parity page, or a second copy, with each batch | Exact, but it doubles what each sync writes. Not built. |
| A second sync for a commit record | Exact, but it doubles each message's wait. Not built. |
| **A mark in the next page after the sync, with no sync of its own** | Chosen. The next batch overwrites it, usually before it reaches the disk. |

If power fails before the kernel has written the mark, and that same last batch rots, the store is one write old and does not know it. A holder that has restarted is not believed alone, for just such reasons.

Opening now syncs the file, drops it from the page cache and reads the disk. It writes only pages after the last batch. A version 8 journal is never appended to: the first change replaces it, which needs about 2 MiB free.

## The cost

6,000 appends of 20 bytes, one after another, on one core of a shared machine. Two runs of each:

| | mean | median | 99th percentile |
|---|---|---|---|
| version 8 | 478 and 538 µs | 293 and 253 µs | 2.5 and 3.7 ms |
| version 9 | 397 and 535 µs | 276 and 305 µs | 2.5 and 3.3 ms |

The difference is within the noise. Small batches do fill a journal eight times as fast, so a small one is renewed after about 350 syncs. An unused store takes 236 KiB instead of 98.

## What is left

[Longer tears](bugs/blackout-tears-two-pages.md) and [a single machine's last batch](bugs/rot-after-a-power-cut-rolls-back.md) were dealt with later. The file is buffered, so a file system that writes back whole large folios, can still rewrite confirmed pages. [Larger blocks](large-disk-blocks.md) have an entry of their own.

## The controllers' output

Controllers append to their output files within pages too. With three, another copy mends that. With one, a torn sector lost output that had been shown.

| option | verdict |
|---|---|
| Pad each append to a page | Not built. A job that prints short lines would use a hundred times the storage. |
| **After each append, sync its last page to a file in `tails/`** | Chosen. Segments keep their format. It costs a second sync for each append, and a page or two for each segment, so only a lone controller does it. |

A torn page that the disk refuses to read is not written back, since that error may pass and the page may hold more than the spare.
