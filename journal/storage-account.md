# One account of storage

## The problem

Under 0.3.0 a job near its tenant's `--max-storage` could have every write accepted, and then lose all its files. Storage was judged in three places that did not agree:
the worker forecast what it would deliver, the leader kept two reserves for each thread, and the output writer judged the delivery again and discarded the job if it did not fit.
Printing and uploads ignored the reserves. About fifteen fixes had each taught the forecast one more route, such as links, long names, scattered chunks and mapped holes, and three were still open.
A random mix of writes, links, renames and mappings under 24 MiB lost four files with its first seed (`files/random-steps-near-the-limit.py`).

## The rule

Room is taken when a call is accepted, and a delivery only commits. Removing the refusal at delivery alone made all three open cases pass. From then on an error in
the counting costs some precision of the limit, and no file. The rest of the work was to make the limit bind again.

| option | verdict |
|---|---|
| Remove the refusal, and keep the forecast | Built first. Nothing is lost, but stores through a mapping delivered 100 MiB under a limit of 20. |
| Ask the leader at each write | Not built. An answer is a durable commit, some milliseconds. |
| A grant for what is in memory, from which each stored chunk is subtracted | Not built. A crash repeats flushes, so they are subtracted twice. A file that is rewritten in place needs room for both copies, unless the thread knows which chunks replace which, and that is the forecast again. |
| **One grant for all of a thread's files, wherever they lie** | Chosen. The leader charges the greater of the grant and what the thread has stored. A request names a total, so repeating it is harmless, and rewriting in place takes nothing. |
| Some room for every thread without asking, as 0.3.0 gave 1/256 | Dropped. Six hundred tasks would hold twice the limit. The price is one request for each thread that prints or makes a file. |

A thread asks for as much again as it has, and the leader adds at most a sixteenth of what is free, divided among the threads. So requests grow with the logarithm of a file's size, and grants shrink near the limit.
A changed chunk counts whole. Before a refusal the thread therefore stores its changed chunks, which leaves out their zeros, and asks once more.

A call draws once, and notes that in the thread's record. A call that blocks is made again, and a replay may need fewer tries, so a draw for each try would make a replay ask elsewhere.
That note first had no amount. A rename from `/tmp` onto a result freed the old file, returned what seemed spare, and only then moved the new one in.
Four seeds of the random case passed, and the twenty-fourth stored 116% of the limit. No file was lost. The case now has the two seeds that showed it.

**Printing** draws too. Had it been judged only as it is stored, lines that `write` had accepted would have to be dropped, or the limit passed by every thread's buffer.
A refused print fails the job, and does not return `EDQUOT`: few programs check `printf`, and they would succeed with half their output.

**Mappings.** Drawing for the whole of a writable mapping is simplest, but refuses a large sparse file that 0.3.0 accepted, as databases map. So each MiB of hole is guarded, and its first store draws.
My first version forbade stores there, and `read` into a mapped hole then failed with `EFAULT`. A call may now store first. If there is no room the holes are cleared again, and the process is killed before it can tell.

**A hostile worker** could deliver without end once nothing is refused. So a job is still discarded if a thread sends twice its largest grant and 16 MiB more, while its tenant is 64 MiB past its limit.
It is the largest grant, and not the present one, because a crash can take a thread back to before a deletion. [OPERATIONS.md](../docs/OPERATIONS.md#storage-limits) lists every way to pass the limit.

## Jobs of 0.3.0

Their logs have the leader's answers at the writes where the forecast asked, so a replay needs all of the code that decided when to ask. That is `worker/src/thread/linux/forecast`, which nothing else uses.
The leader's reserves and the numbers that fed them are gone: it tells such a job what is free, and keeps nothing for it.

The forecast also crashed workers. It flushed the chunk that a `copy_file_range` was reading, and a chunk of zeros gave up its frame. A pinned chunk now keeps its frame through any flush.
That changes no replay, since a replay that came there crashed.

## Uploads

I first freed the inputs that the removed job's record names, and it freed nothing: an ended job drops that list, to keep the catalog small. Each upload now notes the last job that ended with it.
Removing that job frees it, unless a running job uses it or a client is about to submit with it. The controllers delete it after two sweeps, and not after half an hour, or uploading and removing in a loop would fill their disks.

## The number of files

A thread could make 4,096 names, because they were once uncharged. By 0.3.0 each was charged as memory, and now each draws storage, so the limit only stopped source trees and runs per contig.
It is now 1,048,576, since each checkpoint writes all names while the thread stands still. Three steps had grown with the number of names, and so were quadratic: a rename, a folder's count of links, and each call of a listing.
Making and renaming 12,000 files takes 0.7 s of CPU. Fetching them is the slow part, since the client syncs each: about 3 ms a file on a busy disk.

## What it cost

Milliseconds for one thread to make and write a file, as the least, median and most of five runs. There were two nodes on three cores of a machine with a load of over 100, and the new build was less optimised, so only the
differences between neighbouring columns mean much.

| writes | 0.3.0, no limit | 0.3.0, 1 GiB | now, no limit | now, 1 GiB |
|---|---|---|---|---|
| one of 100 bytes | 6, 7, 16 | 8, 11, 23 | 6, 13, 53 | 17, 22, 34 |
| 200,000 of 100 bytes | 511, 629, 717 | 800, 898, 1,064 | 504, 714, 775 | 675, 730, 838 |
| 200 of 1 MiB | 819, 939, 1,060 | 1,099, 1,187, 1,569 | 735, 773, 886 | 797, 869, 970 |

A tenant with no limit asks for nothing. Each job's end writes one more record for each of its uploads.
