# Tests that fail now and then

**Problem.** A test that fails once in twenty runs hides a fault in the system, or teaches people to run it again.
So the whole suite was run over and over on two VMs of 8 cores: as it is, with up to four times as many tests at once as
there are cores, and beside disk writers. No limit, seed or workload was changed.

| what failed | why | what was done |
|---|---|---|
| An etcd supervisor found its folder locked. | A child of another held the lock between its fork and its exec. | [It waits](etcd-rebuild.md#what-we-missed-at-first) for its folder and its port. |
| A node was given up while a thread with hundreds of MB of mail moved to it. | See below. | The node no longer copies records. |
| A job of sleepers displaced a busy one, and a borrower never got down to half the nodes. | The planner took starting threads for busy ones, and bridged with nothing to trade. | Mended in "Bridge only when there is CPU to trade, and shrink nobody for threads that are merely starting". |
| The test of rot in etcd hung. | When a read had to be repeated, the test waited for bytes that it had already spoilt. | The test was mended. Reading it also showed that a damaged member could answer in place of the sound one after 150 ms, which is now 1 s. |
| A test signalled an etcd that had no pid file yet. | etcd was serving before its supervisor had written the file. | The tests wait for the file. |

## The lease and large records

The node's one session thread also renews its lease. It copied each piece of an arriving thread's luggage, and its whole record,
into a queue for the worker, and took all waiting pieces in one batch. It also read a departing record without a break.
Now the queue refers to those bytes, and other tasks have a turn after each large read or write, of 1 MiB at most.

That this lost the lease is inferred from the timing: the node fell silent two or three seconds into the move, at a load of about 100.
Six more runs of the old code beside CPU hogs did not show it again. In two runs of each under `strace`, on four cores with eight
hogs, the thread's longest stretch without polling fell from 195 and 148 ms to 32 and 63 ms.

## Supervisors that could never be heard again

`a_corrupt_disk_loses_no_commit` had failed once, and what it printed had not been kept. Run 24 at a time on four cores, with each
failure's output saved, it failed 18 times in 98. In the ten failures that we read, no commit was lost: the cluster never came back, and
its supervisors went on logging that `not every member can be heard`, or kept waiting for one another's reports.

A supervisor answered questions about its log one at a time, and for each it read all 64 MB of etcd's log file, nearly all of it
zeros. An asker gives up after 3 s and asks again. So once an answer took about a second, questions came faster than they were
answered, and from then on every answer went to someone who had stopped listening. The load that began it could pass, and the
queue still had to drain. A slow disk or a busy head could do the same to a real cluster, just when it has no quorum.

Now one reading answers everyone who was waiting when it began, and it stops where the records do. Under the same load the test
passed 192 times in 192. `a_backlog_of_questions_does_not_silence_a_supervisor` builds the queue on purpose, and fails on the old code.
We cannot prove that the one failure of old had this cause, only that it is the one way in which the test failed here.

Reading that code showed one more fault: a report read the log first and asked afterwards whether etcd was running, so it could
call a log final that had grown since. It now asks both before and after.

## Not explained, or left as it is

- With 32 cluster tests at once on the slower VM, two ran into their deadline of 240 s: `seismic_is_right_while_moved` and
  `losing_every_controller_and_etcd_member_delays_work_and_loses_none`. The first was still moving and saving its threads, and the
  second is taken to have been slow too. With 8 at once, on the other VM, they take 47 and 42 s.

## A checkpoint declared lost while a good copy was only away

`corrupt_pages_are_noticed_and_the_other_copy_is_used` failed once, at `6e42ca3`. Its job was ended as having lost both copies, while the
node with the good one was down. A holder's answer did not name its sender, so whoever had been given the absent holder's port answered for it, with a disk
that was not the recorded one, and the absent copy was counted as lost. Had the other holder come back with an old disk, that would have been believed alone, which breaks P2.
`a_node_at_the_address_of_an_absent_holder_does_not_answer_for_it` arranges this, and the old code ends the job with the very same words.
The ports of the one failure were not kept, so that it had this cause is an inference.

We first ignored an answer that came from the other holder's disk, which left a third node believed. Naming the sender in that one reply would have left
its siblings: a direct link was filed under the node that was dialled, and orders to move, questions about threads and notices to forget a checkpoint all went
to whoever had the address. So the check is now in the transport's greeting, where every connection passes. A node is dialled as `name@host:port`, and
refuses a dialler that names another node or none, so no new caller can forget it. Controllers have no names, since their addresses are their identities.

## A move that was refused for ever, and a thread that never ran

The audit's `big_mail` moves two ranks without pause while they swap messages of 200 MiB, on nodes of 2 GiB. It hung once in CI. Run two to four at a time
on five VMs of 8 cores, it failed 8 times in 30. We suspected a restore that found no room, since the job had said that it was being restored. That was wrong: in
every failure that we reproduced a thread was `moving`, its source's worker used all the CPU that it was allowed, and one `move` command had been under way for a minute.

A destination had just begun to [reserve room for arriving mail](node-memory.md), piece by piece. With the other rank there it had none, so it declined the move and sent its
reason. The directory's word of the decline reached the source first, since the source was still writing 400 MB of mail and not listening. So the reason was dropped, and the
controller took the move for one that was merely early and asked again. Each try packed the mail anew, at the tenant's cost, which left the thread no CPU with which to get rid of it.

| option | verdict |
|---|---|
| Only deliver the reason | A client or a planner that asks again starves the thread all the same. |
| Rest a thread after a failed move | The right length depends on its CPU rate, and a rest after a move to a dead node would slow a handover. |
| **Say in the offer how much mail there is** | A refusal then costs nothing, has no decline to race with, and two arrivals cannot each take half the room that they need. |

The worker reports a thread's mail whenever it has changed by 8 MiB. Mail beyond the offer is still reserved by the piece, and the source now listens between pieces.
`a_node_with_no_room_for_a_threads_mail_says_so_before_any_is_packed` hangs on the old code.

Later `5a8c8f8` hung in that way once in 11 runs on a crowded VM, and the mended code in none of 46. With [records passed on in parts](node-memory.md) it passed 26 of 26, and so did 60 harsher
runs, with messages of up to 400 MiB, two jobs at once, and workers and nodes killed at random. Why a thread was restored in the one failure in CI, where nothing had been killed, is not known.
The likeliest cause is that the copies of its mail had its worker killed for memory, and those copies are gone.

## A coupled job that never ended

In one campaign of eight with `--coupled`, every rank of a job printed its last line and the job ran on for ever. A rank of such a job is never recorded as exited, since a rollback may revive
it. Its node says `Finish`, and the job ends when all have. The leader keeps that in memory only, and three ranks had finished under a leader that was then killed. A job that recovers
thread by thread follows `Finish` with a saved exit, which hid the gap. A node now repeats `Finish` whenever the directory shows it everything, as a new leader does.
`a_coupled_job_ends_although_its_ranks_finish_under_different_leaders` hangs on the old code.

## Ports

Four of the audit's cases failed on VMs whose kernel hands out ports from 16384, since an outgoing connection had taken the port of a member that was down. The audit now keeps out of that range.

## Memory refused just after a move

`a_thread_that_fits_does_not_wait_for_the_step_that_it_asks_for_ahead_of_need` failed once on a crowded VM: a thread of 860 MiB was refused one more, in a cluster of 1.9 GiB.
It had just been moved. Its destination counts its quota from the landing, and its source until the last page has gone, so it counted twice. A refusal is final, so a right program failed.
Giving the quota up at the release would let a tenant pass its limit until the landing. Instead the source says that it is about to free quota, as it does for a child that was
joined early, and no refusal is given until it has. `a_thread_that_has_just_moved_is_refused_nothing_within_its_quota` fails on the old code.

## A job too quick to strike

The C++ task farm came to finish in 30 ms, so its crash test ran it some 9,000 times, always with the right answer, and seldom killed a node in time.
Its first rank now pauses for 10 ms after each line. The messages and the checks are the same, and an independent audit accepted the change.

## Before the second release

These were reproduced with a debug build, on 16 cores at a load of 70 to 170.

| what failed | why | what was done |
|---|---|---|
| `owner-cannot-get-memory-back`, with two borrowers suspended: 2 runs in 9 | A node's heartbeat showed a suspended thread gone two syncs before the ledger let go of its memory. In between, that memory was neither free nor being freed, so a second borrower was suspended for the same request. | The leader counts it as free. It then showed in none of 29 runs. Counting all memory in transit was rejected, since an owner would then wait for slow moves. |
| The same, with none suspended: 2 of those 29 | The first suspension took 12 s, in two clusters at once, of the 30 that the case allows. A borrower's 20 s were then over before the second request. | The borrowers live for as long as the case may wait. |
| `suspension-loses-children`, which ran out of time | [Inline children](short-children.md) were timed by the wall clock, so one that lost its core seemed long. Only inline children are timed, so the parent never tried another, and each of the rest waited for several commits. | Time off the core no longer counts beyond a tick, and the estimate fades. Side by side, the case took 19 to 43 s in six runs, and 135 and 81 s with the old code. |
| `allowances-add-up` | The case raised six quotas in turn. If two intruders took their memory first, the node was full but within its bound, and the other four waited for the 4 MiB that was their signal. A pause of 0.5 s between the raises gave the same failure, after the same 46 s. | The case gives its signal once all six have their grants. That workers' allowances can fill a very small node was left. |
| `short_sleeps_that_were_over_are_not_all_slept_again` | It meant to crash a node every 14 s, but the client caps a wait at 10, and the clock is noted after 9.9. This was found by reading. | It waits twice for 7 s. |
| `every_family_of_calls_survives_moves_and_crashes`: 8 runs in 8, at a load of 160 | In the four that we read, the job was still being moved at its deadline of 240 s, after 250 to 400 moves of each rank. | Nothing. On four cores of its own it passed 5 runs in 5, and that job took 24 s in the one that was timed. The message of the one earlier failure, at a load of 120, was not kept. |
| `cancel-makes-room-for-a-replay`, whose job never ended | A stopped thread had freed its files, but was saved as having yet to deliver them, so each restore crashed its worker. | It keeps them until their delivery is recorded. The case then passed 27 runs in 27. |

The dashboard's test did not fail in 17 runs. `many-trivial-tasks` asks for 250 tasks a second, and got 277 to 434 in six runs on cores of its own, beside a busy disk.
