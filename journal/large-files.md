# Large files

## The problem

A written file was part of its thread's memory, so a file of 2,500 MiB failed on nodes of 2 GiB, and one byte at 1 GiB cost 1 GiB. One genome's aligned reads take about 100 GB.
They must be read back and overwritten, roll back with their thread, and outlive the job, with no object store at hand.

## The choices

Only the chosen column was built. The others were weighed on paper.

| question | chosen | rejected |
|---|---|---|
| Where do chunks lie? | In volumes of 1 GiB, each with its own two replicas. | With the thread's checkpoint, a change of replica would copy 100 GB while the log waits, and a file could not pass one disk. On the controllers, every byte of a fleet would pass three machines. |
| What if a replica fails during a write? | The volume is closed and another is opened, as in BookKeeper. | Mending it first would stop the thread, and a volume would have to grow while it is copied. |
| Who knows which chunks exist? | The catalog, by one commit for each batch. Quotas are then exact, and any old disk can be checked against it. | If only the replicas knew, they would need fencing and a recovery like that of logs. |
| What names a chunk? | A rising number, which is logged. A file that is written in order is one entry of its table for each volume, and a replay writes nothing. | A hash needs no log, but the table has an entry for each MiB, in every record. A refusal would need the log anyway. |
| When is one deleted? | When a checkpoint that no restore can go back past has heard of a later id, and does not name it. That also finds the chunks of copies that crashed. | A list of what was freed misses those, and must not be lost. |
| How is a file split? | Its blocks stay as they were, and chunks go on from there. Small files run the old code, and a shared mapping only makes the blocks longer. | Changing a file from one form to the other in the middle of a write. |
| Which chunk leaves? | One that an access has run to the end of, or whose file is closed. With none, the cache grows. | A fixed cache is too large for a thousand streams, or too small for a merge of 64 files. |
| Where does read-ahead wait? | In the worker, outside the thread, which is charged for it. | In a frame, the node would write a thread's pages at a moment that no replay repeats. |

## What failed

- **A thread that had deleted a file could have been refused room for the next,** since only a checkpoint releases chunks. A refusal now waits for one, and is tried again.
  At first a second refusal could count the first one's checkpoint, so each now raises the id that the checkpoint must have heard of.
- **The simulator found chunks left behind** after a refusal: those that had been written to an open volume and never committed. A refusal now closes the volume.
- **A read or a truncation failed if it happened to collect a refusal,** as an independent audit found. Only writes are refused now.
- **A read-only shared view of a far part of a file was a copy,** to spare memory, and went stale. It now brings the file into memory up to there, or fails.
- **Keeping four times a node's memory free for checkpoints** refused every chunk on a disk that had gigabytes left. The reserve now follows what the node runs.
- **Older cases stopped testing what they were for.** Their files of zeros had become holes. They now map those files, which keeps them in memory.

## The figures

Two nodes of 2 GiB and a controller shared four cores and one disk of a busy virtual machine. A program wrote a file in pieces of 64 KiB, and read it back.
Each figure is from one or two runs, in which every chunk was sent as soon as it was full.

| peak memory, with disks on a tmpfs | worker | nodes | controller, with the `fetch` |
|---|---|---|---|
| 1,000 MiB | 71 MiB | 22 and 28 MiB | 28 MiB |
| 10,000 MiB | 72 MiB | 31 and 25 MiB | 32 MiB |

| on the real disk | native | as a thread |
|---|---|---|
| writing 500 MiB, computed at 120 MiB/s | 4.2 to 4.4 s | 4.0 to 4.1 s |
| reading it at that pace | 3.9 to 4.1 s | 4.3 to 4.6 s |
| writing 1,000 MiB, and computing nothing | 0.4 to 0.5 s, or 0.9 to 1.0 s with `fsync` | 3.4 to 4.4 s; 2.0 s on a tmpfs |
| reading that | 0.15 s, from the page cache | 0.8 s |

So a program that only writes is several times slower, since each byte is encrypted, sent, and synced twice, one batch at a time. The slow writer cost the controller 1 s of CPU,
with a commit for each chunk, so chunks now leave eight at a time.

## How it is checked

`crates/sim/tests/chunks` runs the shipped cache, releases and volumes through 400 seeds of 3,000 steps, and must also catch four planted bugs. The cases are in `tests/cases/files`.
In the fault campaign one rank of most jobs rewrites a sparse file, which is fetched at the very end.
