# Lazy loading: a warm move waits only for the bytes that changed

A thread whose destination holds its checkpoint now runs as soon as its changed pages have crossed the link. The other pages
stay on the destination's disk until the thread touches them, or the node is quiet. A restored thread starts the same way.

## The problem

The warm handover of `spike` took 3.9 to 4.4 s against a floor of 12.6, though the changed pages need only 1.3 s of the links.
The rest went into reading, checking and filling 8 GB that the destinations' disks already had, while the sources could not
be given up. [Warm moves](warm-moves.md) describes that eager design. It was last in commit b7e1b07.

## How pages stay unloaded

Post-copy could already run a thread with pages missing, but only briefly: nearly every system call waited for all of them, and
the thread could be neither saved nor moved. Now each call waits only for the pages that it could touch, and the node's scans
count unloaded pages as present and unwritten. So an incremental checkpoint and the move back never read them.

A call that unmaps or discards unloaded pages first waits for them to be loaded, which is wasted work. The alternative was to let
the worker drop them, but then a read that is already under way could land in memory that the thread has since mapped anew. With
the wait, a page is either the node's to fill or the worker's to change, and never both. An exit waits for all pages for the same reason.

If the disk fails a read, the thread is restored like any other whose memory is lost, and its copy on that disk counts as corrupt.
Fetching the one page from the other holder would save a rollback, at the price of a second path for a rare event.

## Which pages to read ahead

REAP sends the set of recently used pages with the snapshot. Linux shows which pages a process has *read* only to root, so the
source cannot know that set. The destination learns it from the faults instead.

The borrower in `spike` reads 64 bytes in every ninth page. Ordinary read-ahead would load everything, and none at all would take
a fault for every 30 microseconds of work. A fault gives the exact address, so three faults show the stride. `protocol::readahead`
follows such streams, of which a sweep is the simplest, and falls back to ever larger blocks for a thread that has no pattern.

Reading every ninth page of 2 GB on this machine's disk, which others were using:

| how | seconds | CPU seconds |
|---|---|---|
| all of it, 512 KiB at a time, 12 readers | 0.62 | 0.11 |
| single pages, 12 readers | 0.81 | 0.90 |
| single pages, 64 at a time by asynchronous I/O, 6 readers | 0.34 | 0.42 |

So the store reads through the gaps, as it already did, and the node checks and fills only the pages that are wanted.
