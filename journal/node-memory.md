# A node's memory

A node used to hand all the memory that it declared to threads, and took its own on top. It now keeps a reserve, counts what passes
it, and passes records on in parts, so that mail is in memory only once. The end says what is still not counted.

## The problem

A review found full nodes holding up to 7% more than they declared. The tests in `crates/cli/tests/cluster/memory.rs` read the kernel's
count for a node and its workers every millisecond. With large messages it was far worse than 7%.

| load | declared | held before | held now |
|---|---|---|---|
| Heaps of 500 MiB move in and out of a full node | 1,200 MiB | 1,266 MiB of RSS, about 50 of it files counted twice | 1,153 MiB |
| One rank sends 400 MB to each of four, in messages of 20 MB, with a checkpoint every 0.5 s | 400 MiB | 709 MiB, with only the reserve in place | at most 382 MiB in 26 runs |

| what was not counted | now |
|---|---|
| The node's own code and buffers, workers' heaps, page tables | A reserve of 48 MiB and a sixty-fourth. The node measures them five times a second, and what passes the reserve counts as used. |
| A thread that had left, until its worker unmapped it or died | Counted until the worker says so, or its socket closes. |
| A checkpoint's buffer of pages: up to 128 MiB, ten at once | Taken from free memory. With none, the thread stays stopped while its pages are written. |
| A record with all its thread's mail, read whole by the node that stores it | Written to the disk as it arrives. |
| The same record, read whole by each scrub and each warm move | Read only for a restore, and then in parts. |
| Mail that arrives with a thread | Named in the offer and reserved then. The move is refused if it does not fit. |
| The two copies of mail that a capture made, and the two that a landing made | Gone, as below. |
| Mail in a checkpoint that is being restored | Reserved before it is read. |
| The half of its room again that a worker may take in from others | Counted as used. |

The reserve comes off the capacity that the controller is told of. Reporting it as used would have been as true, but then the largest
thread that fits, and the room on an empty node, would both have been guesses.

## Copies of mail: two reservations lost to making no copies

While a thread was captured its mail existed three times: in its mailbox, in its record, and in the node. A worker may also hold half as
much again as its room, so a room could cost 4.5 times its size.

| option | result |
|---|---|
| Count all of that as used | Two of eight runs of the mail test were still going after 130 s, where the others took under 60. Our reading is that the reservation took the memory which a stuck room needs to break its deadlock. |
| Keep it spare, but let an allocation or a stuck room take it | The tests passed, but one large message still broke the limit: a node of 600 MiB held 710 while it saved a message of 230. Such a thread could not be moved to an empty node of that size either. |
| **Pass the record on in parts** | The same thread is saved, moved and restored within 600 MiB. The audit's `big_mail` takes 29 to 38 s, where `5a8c8f8` took 67 to 85 beside it on the same crowded VM. |

A record is now the payloads of the thread's messages and then all the rest (`worker::record`). A capture shares the payloads with the thread, which costs nothing
since they never change, and encodes 512 KiB whenever the node has passed a part on. A payload that the thread lets go of meanwhile still counts against
its room. A worker that receives a record decodes each part as it comes. The node reads a large record from its disk twice for a restore,
because the one checksum covers all of it, and a rotten charge in its first bytes would have the thread wait for room that no node has.

A thread arrives with its mail whatever the room, so that mail counts as overhead at first. The worker then asks for room for it. We
missed that this counted it twice, until the planner moved a thread away from a node on which it fitted. Room for mail that is already there is now free.

The spare memory had also been hiding gaps in the heap. Without it the mail test failed in two of four runs of the suite on a crowded VM, at 408 and 414 MiB of 400.
A worker with 99 MiB of heaps and 97 of mail held 311: glibc keeps what is freed in the arena that it came from, and the next mail came by another kernel thread.
One arena for all would have put a lock on every message's path. So a worker trims its heap when a thread's mail has fallen by 8 MiB, and a node when it frees a larger buffer of pages. Eight at a time beside eight CPU hogs, the test had failed 4 times in 24, and now passed 24 times, at 306 MiB or less.

## A step ahead is never waited for

A thread asks for an eighth more than it needs, so that it asks rarely. A node without room for that eighth made the thread wait, and had
threads moved, although what it needed was there. It now refuses at once, and the thread asks again for just what it needs.

## What is left

- What a record says about each message is still copied whole, and so are payloads of under 16 bytes. For mail of such tiny messages that is up to half its size, for a moment.
- A room that cannot wait gets the least that it needs even if its margin is not free, since the alternative is a deadlock. Mail from others can then pass the limit by up to that margin.
- A restore holds the thread's log whole, which is at most 128 MiB and usually a few KB. Pages of programs and inputs are the kernel's cache, and are not counted. [Workers' checked copies of them](bugs/mapped-input-rots.md) are.
