# Views and holes

## The problem

A private mapping of a file is a copy, which is read again when the file is written. In 0.3.0 it went stale, with a notice, beside a writable shared mapping, and after stores of 16 MiB or in 64 places.
Holes past 128 in a file, or in over 32 files, showed as data. `mincore` showed every page as present, and no time was system time. A notice beside a wrong answer is still a wrong answer.

All times here are µs of CPU, in three runs on a crowded host.

## A private view beside a shared mapping

| option | outcome |
|---|---|
| Put shared memory behind such files, and let the kernel map it twice | Exact and fast. Not built: the tracking of writes, lazy landing, huge pages and the moving of blocks all rest on private, anonymous pages, and a slip in any loses data. |
| Fail the job when both exist | Fails programs that never read what they changed. |
| Compare the two at each call | A store and a load need no call between them. |
| **Have only one of the two open at a time** | Exact. Chosen. |

A store through the shared mapping faults, which opens that page and hides the view's. Using the view, or making any call, copies the page and closes it again. The hidden pages are in the record, and the copying logs nothing, so a replay need not fault at the same moments.

An instruction that reads the view and stores to the same page would fault for ever, and `memcpy` has one. The worker does `movs` itself, and any other such instruction fails the job. The first plan was to know it by its address.
But one plain store in a loop can hit both mappings in turn, so all the registers must be the same.

| | native | 0.3.0, which was stale | now |
|---|---|---|---|
| a store to each page of the shared mapping | 1.9 to 3.2 | 3.0 to 3.4 | 14 to 18 |
| `shared[i] = view[i] + 1`, for each byte | 0.001 | 0.001 | 37 to 41 |
| the first store to each page of a private view of 128 MiB | 3.7 to 4.9 | 1.2 | 8.9 to 10.1 |

The second row is the price. That loop was right by luck in 0.3.0, since it never reads what it has changed, and it now crawls. Two shared mappings do the same at full speed.

On the way, a process that was woken in the middle of a `write` from its view turned out to send the old bytes. Views are now read again as a turn begins.

## Stores that are no longer followed

The limit of 16 MiB only saved time, and is gone: that is the third row. The limit of 64 places saves mappings, and stays. Guarding old places again would make random stores fault without end.
So when the watch ends, each page is hashed. If the file later changes under a page, there are three cases. One that differs from its hash was stored to, and keeps its bytes. One that equals the file's new bytes is right either way.
Any other was either left alone or given its own bytes again, and nothing can tell which. It is made to fault, and using it fails the job. Following the file would nearly always be right, but not after a `memset` of zeros over zeros.

## Mappings of the user's own files

A job may now change its user's files in place, which copies them up. A mapping that was made before went on showing the original, in silence. One that is a copy now follows the new file, and a private mapping through a writable descriptor is made a copy for that.
But a plain read-only mapping is the worker's own, shared by its threads, so it cannot change or fault for one. Changing bytes under it fails the job. Making every such mapping a copy would charge each thread for a table that it only reads.

Truncation was first left open, since 0.3.0 allowed it and a program that never unmaps its input before it writes over it is right. But that mapping kept the old bytes, so it now fails the job too.
To spare most such programs, a lone rank gets copies of its first 4 MiB of such files, which are exact. Windows, as libraries have, would be exact at any size. They were not built, since each thread would need
its own page tables and mappings for a table of gigabytes.

## Two protections of one page

Two shared mappings of a page were at one address, so no fault could tell which was meant.

| option | outcome |
|---|---|
| Fail the job if it maps a page with two protections | Fails right programs, such as one with a `numpy.memmap` to read and another to write. |
| Fail it only if it handles `SIGSEGV` | Rust, Go and Java all do. |
| Make the stricter mapping a private view | Enough only if that comes second. Otherwise the block would have to move, and other mappings pin it. |
| Make every read-only shared mapping a view | Each process that reads a table would hold a copy. |
| **The later mapping is a *mirror*: a view whose stores are written back** | Exact in either order. Chosen. |

A store to a mirror faults, and hides the block's page and every other view of it until the next trap writes it back. A futex is keyed by the block's address.
The price falls on right programs: the mirror's memory, and the first two rows of the table above. Mappings with one protection still share an address and cost nothing. So `mprotect` on one of those fails the job.

## Dating a large mapping

A mapping of over 1 MiB is too slow to hash at each `stat`, so 0.3.0 presumed a store when it was made, synced or removed. That dated files which were only read, and missed stores between those moments.
Now it is write-protected until its first store, and again once that has dated the file. The guard is the same in every process, or each switch of process would change the protection of gigabytes.
A program that stores and calls `stat` in turn pays two such changes each time.

## Two corners, measured on Linux

A C program ran on ext4 and XFS images and on tmpfs, under Linux 7.3. Its file had 100 bytes, and it stored one at offset 200 through a shared mapping.

| what is at 200 after | ext4 | XFS | tmpfs | a job |
|---|---|---|---|---|
| growth by `ftruncate`, `fallocate` or a later `pwrite` | zero | zero | the byte | the byte |
| `msync`, through the mapping | zero | zero | the byte | not tried |

So Linux has no one answer. A job's files say that they are on tmpfs, and give its answer. A program that counts on either is wrong on one of the three, so this is a limit and no bug.

| whether the file is dated by | ext4 | XFS | tmpfs |
|---|---|---|---|
| a store, if that is the first use of the page | yes | yes | yes |
| a store to a page that was read before | yes | yes | no |
| a second store | no | no | no |
| a second store, after `msync` | yes | yes | no |

Whether the byte was new made no difference in any row. The first row is one answer, and small mappings got it wrong, since a hash cannot see a store of the same byte. So they are now write-protected as large ones are, and
nothing is hashed. A store opens all of a file's mappings, or many small ones would each take a fault and split the kernel's mappings. A job dates its file for the other rows too, as ext4 and XFS do once the page has been written back.

| µs of CPU, in one run on a crowded host | hashed | guarded |
|---|---|---|
| a store and an `fstat` in turn, with one page mapped | 8 | 17 |
| the same, with 5,000 adjacent pages mapped one by one | 21 | 700 |
| mapping each of 5,000 pages that lie apart | 38 | 277 |
| the first store to each of 2,000 small files | 2 | 47 |

## What /proc says of a process

psutil needs `stat`, `statm`, `smaps_rollup` and `io`. Opening `stat` logs the process's times as `getrusage` does, in the same account, so the two agree and neither goes back. Transfers follow from calls' results, and need no log.
The resident size is the charge. Pages that are present would be closer to Linux, but take a scan and an entry in the log, and would disagree with what `--memory` binds.

## Holes, `mincore` and system time

Holes are charged as memory, so the list needs no limit. They are paid for just before the thread runs, since a write that has changed the list may be tried again. A sparse write takes 9 to 12, and took 12 to 13.
What is mapped writable passes for data, and its holes are checked for zeros when it is unmapped. Checking at each `stat` would hash a mapped file each time.

`mincore` asks the kernel, and logs each run of pages. Calling a page present only if it has a byte that is not zero needs no log, but is wrong for every page that was only read.

System time is counted as Linux counts it, by the timer's ticks that fall in a call, and the division is logged. Timing each call would take two readings of the clock for each.

## Tests

In `tests/cases/programs`: `last-corners-differ-from-linux.py`, with 6,000 random steps over three views of a file; `views-and-times-are-replayed.py`, which moves and crashes those; `view-in-doubt-fails-its-job.py`;
`holes-are-forgotten-past-their-limits.py`; `changed-input-leaves-no-stale-mapping.py`; `replaced-input-stays-in-its-mapping.py`; `two-shared-views-get-the-laxer-protection.py`, with 6,000 random steps over five mappings;
`mirrors-are-replayed.py`; `large-mapping-dates-its-file-without-a-store.py`; `same-byte-does-not-date-a-file.py`; and `measures-of-a-process-agree.py`.
