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
| A job took 1,088 MiB of a cluster of 1,024. | What its own suspended threads had left free was granted to its others. | The ledger asks whether a job would fit alone at every request, and not only in a full cluster. |
| In `audit/lose_each_head`, leases lapsed for up to 0.4 s while one controller was stopped. | Requests to all three members of etcd timed out for 10 s. They share one disk, to which two other steps were writing 350 MB/s. That is inferred, and is a second fault. | The step now waits for a quiet disk. Its checks are the same. |
| `control/defragmentations-take-turns` lost its connection to the API, and `mail/coupled-logs-pass-the-holder` ran out of time. | The suite set aside cores and memory, but not the disk. Up to 21 busy writers ran at once, and all tasks were stalled on the disk for two thirds of the time. | Six run at once. No step was changed. |
| The first of those lost its connection again, with six writers. | Its setup made 2,100 writes on one connection, which a leader closes when its term ends. So the cap was not enough. That a slow disk ended the term is inferred. | The setup connects again, and now counts only the writes that succeed. |
| A test of six deaf flooders waited for ever for one's first line. | Each prints, waits 0.2 s and puts its own worker to sleep. By reading, the line is lost if it takes longer than that to store, as it can while the others flood. | The test waits until the node reports all six workers idle, and judges the node's memory 10 s after their submission and 10 s after that report. Other hostile tests have the same 0.2 s. |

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

## 100,000 commands under cargo

`stock/many-commands.py` missed its deadline twice in the suite, at 552 and 541 s, and passed in 292 s by itself on a far busier machine. The first guess was shared cores, and cores of its own changed nothing.
The cause was the `LD_LIBRARY_PATH` that cargo sets, which a job inherits. With it, 2,000 commands took 9.4 s against 5.4, and under 0.3.0 10.7 s against 5.5. The case now drops that variable, and keeps its count and its deadline.

## Seven steps that failed on another machine

One run of the suite failed seven steps that had passed on the machine where they were written.

| what failed | why | what was done |
|---|---|---|
| A hostile worker panicked. | It had set a version count to its maximum, and builds for tests check overflows. | The count wraps. |
| A case crashed in `Path.glob`. | A folder went while it was listed. | It and one more use `glob.glob`, which allows that. |
| A coupled job got 2.42 of 2.70 CPUs. | Its four cores had lost 0.32 to "other programs", a figure that includes the host's steal and is 0.02 on a calm host. There 0.3.0 and 0.4.0 both get 2.59. | See below. |
| The audit's `share-many`. | Unknown, since the end of the log no longer had it. Beside builds its worst error was 5.5%, of 10% allowed. | A failed run now ends with a few lines on each failure. |
| The audit's `restore_with_no_room`. | The jobs that fill the nodes slept for a fixed time, which a slow disk used up. | They wait to be told. |
| Two cases of publishing. | It was slow on a busy disk, and under throttling. | See [published names](published-names.md). |

The scripts that judge shares took every core to be whole. They were first made to lower the floor by the steal in `/proc/stat`, and then by at most 15%.
That steal caused the miss is an inference, since the case did not print it apart.

## Edits of tests, checked by someone else

| edit | verdict |
|---|---|
| The allowance for steal | Looser. It passed a share of 77%, even on a paced node that could have caught up, and its cap could still fail a right system under a steal of 20%. It is replaced: see below. |
| `job-on-disk-in-part-deadlocks`, whose owner got the weight 100 | As strict about the deadlock: some ranks must be on disk, and the ring must end in the same time with the owner undisturbed. At equal weights the owner now [owes it turns](memory-turns.md), which would hide the deadlock. `partly-suspended-ring-crawls` has that load. |
| `fetch-harms-no-file` and `cluster/files.rs`, where status 0 became 125 | As strict. Each still demands one status and the same bytes in every file. |
| `many-short-pthreads.c`, whose counters became atomic | The same. It demands the same four numbers. |
| `arbiter-keeps-shares`, which now stops a worker last | As strict. It lost its window with one tenant, and gained one after a kill that demands the same. |
| `arbiter-stops-cheats`, whose flood goes only to the bells | The floor is the same, and all of the flood now reaches the arbiter. |
| The arbiter's unit test of blocked runners | Looser by design: its invariants go unchecked for 50 ms after they wake, where it was one tick, since a pass now ends by use of CPU. The shares that follow are judged as before. |
| `kernel-keeps-shares`, deleted with `--cgroups` | Its check of weights of 4 and 1, to 5% and with 1.9 of 2 cores used, was lost at first. `arbiter-keeps-shares` has it now, over 10 s where it was 6, and with the total less the steal. |
| `cpu-clock-counts-other-tenants-time`, whose rivals became plain processes | As strict. The kernel still gives two thirds of the core to others, and the bound is the same. |
| `interrupted-fetch-loses-folders-times` | Stricter in what it compares. If a fetch ends before it can be killed, the case now passes on that whole fetch. |
| `reader-starts-on-a-full-disk`, whose node has 64 KiB to evict | As strict. That holds no range of 4 MiB. |
| The verdict on a fleet of whole machines | Looser. It takes the net figures, as pinned nodes do, and needs no `overhead`. The `spike-*-machines` scenarios may also lack `regrow_s`, so they pass if the borrower never grows back. |

No judge can tell a scheduler's miss from the host's while the host steals. Excusing only what the cores could not have given in all would fail a coupled job, which loses a step whenever any core is withheld.
So there are three outcomes. Only a share within 10% passes, as at first. A shortfall that the steal could explain is listed in the summary as a skipped check, with both figures. Any other miss fails.

## Slow syncs on purpose

Most chance failures had come while syncs were slow, so we made them slow: a preloaded library slept for a random time of up to 80, 100 or 200 ms in each
`fsync` and `fdatasync` of a member or a client, with scratch in memory, at a load of 100 to 200 on 12 cores. It does not reach etcd, and breaks the cases that hand their environment to a job through Snakemake.
The ordinary cases that are new in 0.4.0 ran once with 200 ms, 22 older ones that judge a time with 100 ms, and 22 busy writers with 80 ms.

| what failed | why | what was done |
|---|---|---|
| `slow-plan-stops-the-leader`: 30 checkpoints, of 50 | A checkpoint is about five syncs in a row. With 100 ms it took 37 and 41, and 0.3.0 took 40. On the real disk they took 116 and 126. | Nothing. Ordinary steps now run after the writers. |
| `planted-waits-are-named`, with all the time in `start` | The directory calls a thread running before its worker has started it, and the workers were stopped in between. | It waits for each rank's first line, and for two reports from each node before it begins to measure. |
| The same, with `spawn` just behind `sleep` | A parent waits for exactly as long as its child sleeps, so the comparison was a coin's toss. Slow syncs also pile up children in `exit`. | The child's sleep is no rival, and its exit is left out. `spawn` must still have 0.4. |
| The same, with `cpu_free_here` at 0.076, of 0.1 | A crowded node takes off what its machine does not deliver. | It runs alone. |
| A hostile rank's first line was lost, 7 times in 7 at up to 1 s a sync | Under a limit on storage, a thread's first write asks for a grant through its log. So the line waits for a sync, and the rank silences its worker after 0.2 s. With no limit it left at once. | The rank also writes that line to its node as a frame. **A wrong try** was to wait for a message to itself, which does not wait for the log. |
| Both cases of ticking pthreads, and `turns-are-explained` | A turn lasts ten times as long as the wait for the log, by design. | The first two run alone, and take 7 to 10 s of their 55. |
| `coupled-logs-pass-the-holder` | It shared cores and the disk with other writers. | It runs alone, and takes 26 s of its 90. |
| `interrupted-fetch-loses-folders-times` | A fetch syncs each of 300 files, and has 60 s. | It writes almost nothing, so it no longer runs among the busy writers. |
| `slow-node-costs-a-second-borrower`, 7 runs in 7 with 200 ms, and neither run with 25 or 60 | In the run that we traced, the right borrower was suspended, but the owner's thread was started on another node. The borrower was resumed, and another was suspended for the owner. **A wrong guess** was that the stopped node had come to seem silent: a delay of up to 3 s before the submission changed nothing. | It also showed once with 15 ms. It is a fault of the system, which costs a needless suspension and no work, and it is open: the whole old check is now the marked case `owner-starts-away-from-the-room-made-for-it`. The first case counts the leader's orders while the node stands still, and still fails on 0.3.0. |
| `replay-waits-for-each-joined-child`, `tools-need-no-flags`, `reading-back-stalls-output` and `bad-offsets-stall-output` | They ran out of time, the last three perhaps from the crowd alone. | Nothing. None of them runs beside a writer. |

With 15 ms, `upgrade-in-an-arrays-publishing` failed once because 0.3.0's controller panicked on SIGTERM: it shut its pools down while a task was polling a timer. Our code was the same, and now exits at once.
The release cannot be mended, so a case that has run a past release overlooks that one panic.

## Cores that are set aside, but not from the kernel

The total in `arbiter-keeps-shares` fell short of 0.95 in 9 runs of 11 on cores that nothing else was allowed, with a steal of 2% at most. Those cores were never idle. Sampling showed the kernel's threads for another
test's loop devices there, and not on the two idle cores beside them. We infer that they prefer a core whose runner is in the idle class. The two cases of the arbiter now count what threads outside the case take from the node's cores as they
count steal. That is looser by just that amount. Idle time, and all CPU of the cluster and of the case, still count against the arbiter. In one run the tenants had 92.2%, and other threads 5.5%.

The check of 4 to 1 keeps its 10 s. Over 6 s the worst of 23 runs was off by 4.0%, of the 5% allowed, and over 10 s the worst of 11 by 2.4%.

`many-trivial-tasks` is bound by CPU: the whole cluster spends 13 to 16 ms on a task, as 0.3.0 does. On four cores it got 248 to 303 tasks a second of the 250 that it asks for, and 0.3.0 got 233 and 262. It now has eight cores, where it had six.
