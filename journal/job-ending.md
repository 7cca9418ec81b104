# How a job ends: one state machine, and no timer

## The problem

A stopped thread cannot replay. So if a job is told to stop while some thread's files are in no checkpoint, one more crash loses them. Five things could give that order too soon:

| what | how it showed |
|---|---|
| 20 s with no room for a lost thread | One reboot of 35 s during a cancel left a file with 0 of its 20 lines. |
| Three tries of a checkpoint | Three restarts of a holder and one of the owner left 0 of 64 MiB. |
| 10 s for a checkpoint or a cut | After a slow cut `fetch` called a whole file lost. A holder that rebooted lost the file. One that had been written in silence vanished, and `fetch` exited 0. |
| 25 dead workers | By reading: the 26th wrote the files off. |
| A job that stood still | By reading: that failed it, which hurried a cancel that was under way. |

An independent audit found the first three. About 24 earlier notes in `bugs/` each added an exception to one of these. The decision was spread over the worker, the node, the directory and the controller, and no type said what phase a job was in.

## Options

Only the last was built. The others were weighed on paper.

| design | why not |
|---|---|
| Count no time while a node is away, and no try that a restart broke off. | Two more exceptions. A longer fault of another kind would still lose the file. |
| Let a job go back from delivering to replaying. | Stopped threads take checkpoints, to replace lost copies, and those cannot run again. A stop also shows lines that are in no log, and moves the thread's output to other offsets. |
| Deliver a snapshot while the thread runs on. | It needs a second stream of output, a cursor that does not consume files, and a way to void the snapshot at an exit. |
| With no room, have the node read the checkpoint to see whether a replay is needed at all. | The count of changes is at the end of a record that an untrusted worker wrote. The log alone does not tell, since a checkpoint may hold part of it unread. |
| With no room, stop the other threads first. | The replay may need their mail, and a stopped thread sends none. |
| **Threads and nodes report facts, and one machine decides.** | A cancel can now wait for as long as a machine is away. It says so, and a second cancel ends the wait. |

## What was built

`protocol::ending` derives the phase from the stored fields, and has no clock. A thread with files reports one of three states, and its node any obstacle to a checkpoint.

| the thread's files | the job may stop |
|---|---|
| are in a checkpoint | at once |
| are in one as far as they were shown | if there is any obstacle, such as a machine that is down |
| are only in memory | if too few machines have room for the checkpoint, counting all that are down |

The last row is the one risk that is left. A job is often cancelled just because it cannot be saved, and waiting would gain nothing, so its files leave from memory. After a crash in that delivery the thread [replays](bugs/crash-loses-files-that-fit-in-no-checkpoint.md).
In the second row, a restored thread counts the checkpoint that it came from. That may be on one holder only, so [a later restore hears both](bugs/second-crash-restores-older-files.md).

A lost thread with no room gets that of its job's threads that are saved. They are suspended, which unlike a stop can be undone. A job that recovers as a whole needs all its ranks for a replay, so it waits for room, unless its last cut has the files.

One stored enum gained a variant. A copy now hears that its job is ending before it runs, so a thread that is saved stays so through any crash.

## How it is checked

`crates/sim/tests/ending` runs the shipped machine, agent, custody and directory with two threads. A failure and a success get any three faults, or two if the job recovers as a whole, and a person may give up at any time.
A cancel gets one fault on those terms, or two if one thread writes and giving up counts as a fault. All that is 18 million states, and 930 s of CPU.
A cancel with two faults on the wider terms has 18 million by itself. It passed once, with recovery by thread, and is not in the suite. The worker is a stand-in, and a cut is one step.

## Costs

| | before | now |
|---|---|---|
| A cancel whose checkpoint cannot fit | up to 40 s | 6 s, once the disks have refused it |
| A cancel whose lost thread has no room | over 20 s | 7 s for the whole case |
| A cancel with unsaved files and one machine up | 10 s | until the other is back or forgotten, or a second cancel |
| A thread with unsaved files whose worker always dies | lost them at the 26th death | is tried until a person cancels |

## Why files that fit in no checkpoint still leave from memory

Such files have never been on any disk, and the only disks with room for them are the controllers'. So the delivery is itself their first copy, and no order of steps makes it sooner.
To outlive a crash during it, the thread would have to be replayed from its older checkpoint. Stopped threads resend the mail that they have kept. To outlive their own crashes too, they could not be stopped until it had delivered, and they may have files of the same kind.
That is the snapshot in the table of options, with its second stream of output, and it has not been built. Nothing that was confirmed is lost, and the job had already failed or been cancelled.
