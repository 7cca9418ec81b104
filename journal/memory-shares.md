# Sharing memory by suspension

Memory is lent as CPU is, and is taken back by suspending threads to their checkpoints.

## The problem

A tenant of weight 1 slept on most of the memory, and the job of a tenant of weight 100 stood still for minutes and then failed. In a batch of
jobs that did not all fit, all but the first few failed, though room was seconds away.

## The mechanism

| option | verdict |
|---|---|
| Drop a running thread once it has a recent checkpoint, as a blocked drain does | It repeats the work since the capture. |
| Drop only its pages, and keep its mailbox on the node | Mail would pass between threads on disk. But it keeps a worker and ties up a node, and needs userfaultfd. Not built. |
| Pause, checkpoint, drop, and restore as after a loss | Chosen. The only new thing in a worker is the pause. |

At first the directory took any saved thread from its live node, which dropped the copy when it heard. A failure in the simulator pointed at
that window: the old mailbox could acknowledge mail after senders had been told to ask again. So a thread is now dropped first. A coupled job's ranks cannot be,
since each is needed until all are in one cut, but their new incarnation ignores the old mailboxes.

## The policy

A tenant's share is what weighted max-min would give it if it wanted everything. Shares of present demand would not do: on three nodes that each
hold one large borrower, every demand fits the sum, so nobody would be beyond a share, and yet the owner fits nowhere.

| tried | what happened | now |
|---|---|---|
| The job that has waited longest breaks a deadlock | By reading: each grant restarts a wait, so a batch would end up all half started on disk. | The oldest does. |
| A deadlock's victim keeps its claim by weight | Two tenants' rings of two ranks, with room for one ring, swapped every 5 s. One made 3 rounds in 37 s, and the other none. | The victim sits out a turn. |
| Threads take turns first in, first out | By reading: mail passes only between two threads that are both in memory, and in a fixed rotation they may never be. | At most half leave in a turn, chosen at random. |
| A waiting allocation displaces its tenant's running jobs after a turn | Not built. Every job of a batch would start, and fill the disks. | It waits for them to end. |
| Only suspended threads get turns | An independent audit cancelled a suspended job behind a later one. Its thread was restored as a lost one, and waited until that job ended. | Lost threads get turns too. |
| `suspend` restores a lost thread, and then saves it | In the same audit it never returned, since there was no room. | The thread is left on disk. |
| A drain that finds no room suspends whatever is left on its node | Not built. An owner would stand still for two checkpoints, and a thread that fits nowhere else would stop until the node is back. | Its threads claim room as waiting ones do, and the planner moves them. |

While threads are on disk, a thirty-second of the memory is kept free, so that a small job need wait for no checkpoint.

## `spike-full-half`

Each row is one run with a new seed, on a machine that other work crowded, and other changes to the planner and the data path came between them.
So the rows do not show what each change gains by itself.

| with | `net_share_first_s` | `net_lapses` | `net_error` | `all_back_s` | `short_job_delay_p99_s` |
|---|---|---|---|---|---|
| The first version | 3.4 | 0.74 | 0.33 | 19.7 | 4.7 |
| No moves for memory that suspensions are about to free | 3.0 | 0.62 | 0.16 | 21.8 | 2.1 |
| No suspensions for the margin while everything fits. Moves had made nodes look full, and 130 threads were suspended again after the spike. | 2.4 | 0.45 | 0.34 | 13.7 | 6.6 |
| Checkpoints' buffers leave some of a full node's free memory | 3.2 | 0.66 | 0.16 | 11.8 | 2.0 |

No job failed in any. The owner has all its memory after about 5 s. Every thread is given a node within 2 s of the spike's end, and the rest of
`all_back_s` is restoring and loading pages.

Many lapses come with over 4 GiB of checkpoints in the 25 s after the owner has its memory. Those are probably the first cuts of the owner's jobs, whose
threads stand still for want of buffers, but that was not shown. The planner also moves the owner's ranks late in the spike, which costs more suspensions.
