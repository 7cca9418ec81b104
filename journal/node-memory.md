# A node's memory

A node used to hand all the memory that it declared to threads, and took its own on top. It now keeps a reserve, counts what passes
it, and gives whatever can wait only memory that copies of mail will not need. One case can still pass the limit, and the end says which.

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
| The same record, read whole by each scrub and each warm move | Read only for a restore. |
| Mail that arrives with a thread | Named in the offer and reserved then. The move is refused if it does not fit. |
| The two copies of mail that a capture makes | Kept spare, as below. |

The reserve comes off the capacity that the controller is told of. Reporting it as used would have been as true, but then the largest
thread that fits, and the room on an empty node, would both have been guesses.

## Copies of mail: a hard reservation lost

While a thread is captured its mail exists three times, and a worker may hold half as much again as its room. So a room can cost
4.5 times its size. We first counted all of that as used. Two of eight runs of the mail test were then still going after 130 s, where the others took
under 60. Our reading is that the reservation took the memory which a stuck room needs to break its deadlock. Two more runs reached 400 MiB
anyway, which led us to the records that scrubs and warm moves read.

So the reservation is soft. What can be done without (more room for mail, a buffer of pages, an arrival with mail) gets only what is free beyond
it. What cannot (an allocation, whose refusal is final, and the least room that lets a message pass) may take it.

## A step ahead is never waited for

A thread asks for an eighth more than it needs, so that it asks rarely. A node without room for that eighth made the thread wait, and had
threads moved, although what it needed was there. It now refuses at once, and the thread asks again for just what it needs.

## What is left

- If allocations fill a node after its rooms have grown, or one message is over a third of what is free, a capture can pass the limit while it
  lasts. Streaming records out of the worker would remove both copies, and is the real cure.
- A room for mail now grows to about a fifth of a node's free memory, where it grew to half. On a tight node senders wait for checkpoints sooner.
- A restore reads its record whole, and nothing reserves memory for that. Pages of programs and inputs are the kernel's cache, and are not counted.
