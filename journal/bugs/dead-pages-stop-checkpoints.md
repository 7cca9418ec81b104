# Dead pages filled the disks, and no checkpoint could be taken again

**How it showed.** On disks of the documented size, a job that rewrote 49% of its heaps hung in a `tw_checkpoint`, though its checkpoints needed half of each disk.

**Found by.** An independent test.

**Cause.** Only a merge freed dead pages. It was asked for only after a save that was accepted, and had to copy the live pages first.

**Fix.** A write that finds the disk full has the store punch holes at every page that no checkpoint needs, and tries again (`storage::reclaim`). Slots and indexes stay as they are, so nothing is
written or recorded. The journal's renewal does the same. Three more kinds of waste give way:

- pages that an unfinished save has written twice;
- layers that are dead or nearly so, which a merge takes alone if it has no room for more, so that indexes do not pile up;
- a coupled rank's kept checkpoint, once a refused save says that the newest is committed. That waits for the save's end, where its sender's right is checked, so it costs one retry.

**Options.** Dropping wholly dead layers alone would pass the case, but not scattered writes, which leave every layer partly alive. Rewriting indexes needs room, and an extent in the journal for each page.
Freeing in the background would answer "full" meanwhile, on which a job's end and a node's shutdown give up their checkpoints.

**Tests.** `tests/cases/moves/dead-pages-stop-checkpoints.py`, and in `crates/storage/tests/chains`, `full_disk.rs` and `kept.rs`.

**What failed.** The test of scattered writes was at first sized without the journal, which grows to 2 MiB. It then still had a save refused in one run of ten, on a busy host. Three races were closed on the way, by reading:
a merge could take the room before the write was tried again, a renewal's copy of the table passed for a reader, and one trim passed over the slots that another held. What remained was the journal:
the pages had fitted, and its renewal had not. A commit now makes room for that too, and 120 runs passed.
On a busy host the coupled job then wedged once in three runs. By arithmetic, merges were at fault: a merge copies pages that the kept checkpoint still needs, so both copies are alive, and a retried save had no room.
Such a merge now runs only if it leaves room for the whole heap again.
An independent test then showed that dead pages piled up, and kept another job's input off the disk. So the cache of inputs and large files now have them freed too (`moves/dead-pages-keep-other-jobs-waiting.py`).

**Cost.** None until a disk is full. Then the write waits while indexes are read and holes punched, and merges are put off until the next save. The journal has one more kind of change, which no earlier release reads.

**Limits.** A layer that is being read keeps its dead pages, as while a thread is loaded lazily. A file system that cannot punch holes gets back only whole layers.
A coupled job that rewrites all its heaps still needs room for two whole checkpoints of each rank.
