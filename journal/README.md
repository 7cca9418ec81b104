# The journal

One file for each decision: the problem, what was tried with its numbers, what was chosen, and the wrong guesses.
Most figures were taken on a shared and busy machine, and say so. [docs/RESULTS.md](../docs/RESULTS.md) has the current ones, and
[the glossary](../docs/GLOSSARY.md) has the words.

## Threads

| entry | what was decided |
|---|---|
| [The thread model](thread-model.md) | Each thread is a private instance of a whole static executable, so any program can be moved at any instruction. |
| [Addresses](address-scheme.md) | Each job has the whole address space, and a thread asks the directory for more of it as it grows. |
| [Isolation](isolation.md) | A node believes the kernel's accounting, and never what a worker says of itself. |
| [One table of reservations](memory-table.md) | The leader keeps leases as rows with a job and a class, and every wait names what it waits for. |
| [Sharing memory](memory-shares.md) | Memory is lent, and taken back by suspending threads to their checkpoints. |
| [The queue and arrays](queue.md) | A task is a job only while it runs, and those that overtake a large job take only what it leaves. |
| [Jobs' accounts](job-accounts.md) | Nodes report totals, and a tenant's usage is a running total that thins with age. |
| [A node's memory](node-memory.md) | What a node declares covers its own overhead, and records are passed on in parts, so that mail is never in memory twice. |
| [MPI](mpi.md) | Each pair of ranks has one stream, so that most receives need no log. Long sends are [no longer eager](bugs/mpi-sends-are-all-eager.md). |

## The promises

| entry | what was decided |
|---|---|
| [Ownership](ownership.md) | A move's intent is recorded before the pause and its commit after, so no frozen thread waits for consensus. |
| [Holders](holders.md) | Checkpoints lie on two nodes that do not change when the thread moves. One that has restarted is not believed alone. |
| [Spot machines and racks](spot-machines-and-racks.md) | A node drains itself on SIGTERM, and a copy is moved whenever it could be on a node that stays, or in another rack. |
| [The checkpoint store](checkpoint-store.md) | Pages go by direct I/O into one copy-on-write file, and logs into a small journal. |
| [Torn sectors](torn-sectors.md) | Each batch of the store's journal has pages of its own, and a mark after its sync tells rot from a torn write. |
| [Stored formats](stored-formats.md) | Stored values grow only at their ends, a traced schema guards them, and a job keeps the answers that it was admitted under. |
| [Removing jobs](removing-jobs.md) | A tombstone in the catalog lasts until every controller has deleted its copy. |
| [Defragmenting etcd](defragmenting-etcd.md) | Only a voter that has caught up is defragmented, and the supervisors take turns without writing to etcd. |
| [Mail](mail.md) | Reliability is end to end, between mailboxes that move and roll back with their threads. |
| [Logging](logging.md) | Logging is synchronous and messages stay with their senders. Two faster designs were built, and lost. |
| [Recovering a job as a whole](job-recovery.md) | A small MPI job keeps no messages and waits for no log, and all its ranks roll back together. |
| [The targets for coupled jobs](coupled-targets.md) | What was tried for each target beside Open MPI, and what still holds some back. |
| [The direct path](direct-path.md) | Workers of one job that talk much get a connection of their own. Long collectives, and a coupled job's moves and checkpoints, were changed with it. |
| [Recovery](recovery.md) | A restored thread does not repeat a long sleep, and starts only where all that it will need fits. |
| [Clocks and absent machines](clocks-and-absence.md) | No one wall clock sets the time, a thread names the machine that it waits for, and a leader that few nodes reach gives way. |
| [Ending early](ending-early.md) | A job that fails or is cancelled stops its threads and collects their files. A join returns once the exit is recorded. |
| [Large files](large-files.md) | Immutable chunks in volumes that the leader lists and repairs. A checkpoint releases what it has dropped. |
| [How a job ends](job-ending.md) | One state machine decides, from what threads and nodes report. No timer or count gives up a file. |

## Control

| entry | what was decided |
|---|---|
| [The controller](controller.md) | One leader decides in memory and commits in batches. There are no shards. |
| [The catalog](catalog.md) | etcd holds a log of commits, and not a key for each entry. |
| [etcd's lost write](etcd-lost-write.md) | Some versions of etcd lose a write when they are killed, so Tidewater runs only the version that it was tested on. |
| [Rebuilding etcd](etcd-rebuild.md) | When no majority can resume, the cluster is rebuilt from its best log. |
| [Health](health.md) | One command says whether a machine may be lost, from answers given after it was asked. |
| [Limits on the API](api-limits.md) | A tenant is charged for the time that its requests took, and a flood displaces only its own connections. |
| [The user's side](the-users-side.md) | Every request is short and safe to repeat, so a client outlives its controller. |
| [The SDK's encoding](sdk-encoding.md) | Fields and variants go by name, in CBOR. No ready-made bridge from serde kept every value. |
| [The time-stamp counter](time-stamp-counter.md) | `rdtsc` faults and is logged, but only in programs that have it, since the switch alone is dear. |
| [Processes](processes.md) | A thread's processes take turns in its own extents, and forks of one another change places there. |
| [Dynamic programs](dynamic-programs.md) | A program brings its own loader and libraries, whose code is mapped from the worker's cache and never moved. |
| [Fixed addresses](fixed-addresses.md) | A job with a program that is not position-independent has a process for each thread, which its node treats as one worker. |
| [Stores](stores.md) | Nodes fetch remote inputs by range into a bounded file, and publish a job's files once they are final. |
| [Scale](scale.md) | What broke on the way to 1,000 nodes, in order, and how each was mended. |
| [Separate machines](fleet.md) | What 16 and 100 VMs showed that one machine had not, and a checkpoint carried from Intel to AMD. |
| [Cells](cells.md) | Other controllers renew the leases of a large cluster, under warrants from the leader. |
| [A thousand nodes, again](thousand-nodes.md) | Seven bottlenecks between no job finishing and all of them, and what is left. |
| [Sixteen machines](sixteen-machines.md) | The spike on 16 VMs, and the target's bytes, where coupled jobs were scattered and, on 200 machines, the leader was overwhelmed. |
| [The leader's lock](the-leaders-lock.md) | The planner is lent out for each plan, and leases are renewed under a lock of their own. |

## The spike

| entry | what was decided |
|---|---|
| [Its workload](spike-workload.md) | How a job of 1,900 threads has its answer checked without being run twice. |
| [The baseline](baseline.md) | The first version that ran it, which is commit `dee073c`, and what it measured. |
| [Random loads](random-loads.md) | Of some twenty changes to the planner, none mends more than a few of the loads that miss P4. |
| [Placement by rule](placement-by-rule.md) | Six rules with dead bands replace the objective and its search. |
| [Placement beside jobs that wait](gaps-of-coupled-jobs.md) | A few free threads fill their gaps, and their ranks move together and seldom. |
| [Accounts through faults](accounts-through-faults.md) | Lags are never paused, nodes carry unsaved use to the next leader, and there are no ceilings. |
| [Weights in a recovery](weights-in-a-recovery.md) | CPU that stalled jobs leave goes by targets, lost ranks keep their demand, and nobody is owed an outage. |
| [One planner](one-planner.md) | One account for each tenant, one objective and one search replace the rules of the next four entries. It still misses P4 on some loads. |
| [Planning for what lasts](steady-planning.md) | Moves follow a job's usual demand and pay for their CPU, and weights keep shares on the nodes that are still serving. |
| [Its earlier figures](one-planner-figures.md) | What the planner measured before it was steadied. |
| [Reservations](reservations.md) | Serving some tenants first kept P4 no more often than weights do. It lists why P4 is still missed. |
| [Lending the gaps](lending-gaps.md) | What a bursty tenant leaves goes to borrowers in the kernel's idle class, and nobody spins beside them. |
| [Short children](short-children.md) | A short child runs in its parent's worker, and becomes one entry of its log. |
| [Starts, clocks and acks](cheap-threads.md) | A template skips glibc's CPUID traps, and a vDSO calls the gate. |
| [Shares that the kernel keeps](kernel-shares.md) | On whole cores, each tenant has a cgroup, whose weight the node corrects by its lag. It is not yet the default. |
| [Dips in the owner's share](dips-in-a-handover.md) | Seven causes of late dips in a handover, and why short jobs set `net_error`. |
| [Charging](charging.md) | On a full machine, a tenant pays for the node's work on its behalf. |
| [Fair share](fair-share.md) | CPU is handed over by weights, and threads move only to make possible what weights cannot do. |
| [Shrinking](shrinking.md) | Each tenant gives up machines in a fixed order, so its checkpoints can lie where it will go. |
| [Keeping the share](keeping-the-share.md) | Why an owner fell short now and then all through a spike, cause by cause. |
| [Large hot threads](large-hot-threads.md) | A borrower whose threads take seconds to move keeps a spare machine, and is paid for its slow return beforehand. |
| [The full target, as a model](fleet-600.md) | The shipped planner and pacers on 600 modelled machines: five faults that it found, and how far it can be believed. |

## Speed

| entry | what was decided |
|---|---|
| [Storm control](storm-control.md) | Receivers grant rates, not credits, and the kernel spaces the packets. |
| [Ways of moving](move-methods.md) | Pre-copy while it pays; then the rest in the pause, or after it if that is much. All three ways are built. |
| [Lazy loading](lazy-loading.md) | A warm thread runs once its changed pages have come, and loads the rest from its new disk as it touches them. |
| [Receivers that pull](stealing.md) | A destination that runs out of work steals the threads that a slow one has not taken. |
| [Parking](parking.md) | When a thread waits for memory, those that are leaving go by way of their source's disk. |
| [Warm moves](warm-moves.md) | The destination's disk and the link fill a thread from opposite ends. |
| [What a move costs](cost-of-a-move.md) | Few, large packets and wake-ups; the link does not help a destination that lacks CPU. Lower priorities lost. |
| [Preloading](preloading.md) | A warm thread's pages are read before its freeze, and only urgent moves land on a disk that is behind. |
| [The page pipeline](page-pipeline.md) | Streams are tasks on one bounded pool, and a large thread is striped over cores. |
| [Tracing a handover](tracing-a-handover.md) | One handover's timeline: links that carried unlike loads, needless checkpoints, and why threads went back cold. |
| [Where the spike's CPU goes](overhead.md) | Fewer wake-ups for messages and logs, arrivals that wait for their turns, and hot pages left unprotected. |
| [Huge pages](huge-pages.md) | Only dense spans are promoted, and writes are still tracked by small pages. |
| [The crypto library](crypto-library.md) | aws-lc seals twice as fast as ring, and needs only gcc. |
| [Long messages](long-messages.md) | Two attacks on a round trip of 1 MiB, neither of which showed a gain. |
| [A message's path](message-path.md) | Where a round trip's time goes, and how the memory that mail takes is bounded. |
| [Sharing cores](cores.md) | How waking threads get ahead of hungry ones, and where useful work is lost. |
| [Short waits](short-waits.md) | A thread that is due a whole CPU keeps its core between short steps. Pinning and `nice` lost. |
| [The peers](peers.md) | Tidewater beside Open MPI, Ray and Slurm's preemption, with where it loses. |

## Checks

| entry | what was decided |
|---|---|
| [The judge](the-judge.md) | Shares are judged against measured capacity and demand, on scenarios that are drawn from a seed. |
| [The net figures](net-figures.md) | A job that mostly sleeps demands what it used, no time is left out, and nodes can own their cores. The first release, by those figures. |
| [Faults](faults.md) | Real processes are attacked, and judged from outside. What that found. |
| [Faults at scale](faults-at-scale.md) | A few witnesses are moved into each fault's way; and the storm of moves was not the faults'. |
| [The test suite](test-suite.md) | All tests share one queue, and those that judge shares lock their cores. |
| [The audits](audit.md) | What independent auditors found, by testing the promises from outside. |
| [Past results](past-results.md) | Every run of the spike, the shares and the peers up to `7a560f1`, and what the fixes for correctness cost. |
| [Past runs at scale](past-scale-runs.md) | Every run of 10 to 1,000 nodes, the soak and the model up to `7a560f1`. |
| [Tests that fail now and then](flaky-tests.md) | What running the suite over and over, on overloaded machines, found. |

## Bugs

One file for each: how it showed, what caused it, how it was fixed, which test shows it and what the fix cost.
[The known issues](../README.md#known-issues) list those that are still open.

- [A `Sender` inside a request to a child that had ended was never dropped](bugs/request-to-a-joined-child-hangs.md)
- [A `Sender` inside a request to a thread that had ended was never dropped](bugs/request-to-an-ended-thread-hangs.md)
- [A blackout just after rot in one etcd member lost confirmed writes](bugs/blackout-just-after-rot.md)
- [A blank, foreign or old catalog erased checkpoints and output](bugs/blank-or-old-catalog.md)
- [A borrower grew back by copying every thread in full](bugs/spike-regrows-cold.md)
- [A borrower was left on the nodes that it had shrunk to](bugs/borrower-is-stranded.md)
- [A cache of checked blocks took its node past `--memory`](bugs/cache-and-heaps-pass-the-node.md)
- [A cancel lost a rank's files, though an empty node had room for it](bugs/cancel-loses-files-beside-an-empty-node.md)
- [A cancel waited for checkpoints that kept failing](bugs/cancel-waits-for-a-checkpoint-that-cannot-fit.md)
- [A cancelled `MPI_Issend` could never be waited for](bugs/cancelled-issend-hangs.md)
- [A cancelled job waited for room that its own stopped threads held](bugs/cancel-has-no-room.md)
- [A catalog that went back in the same power cut as its nodes was not noticed](bugs/old-catalog-in-a-power-cut.md)
- [A change of leader held up a refusal for three times the job's age](bugs/new-leader-revives-an-old-setback.md)
- [A checkpoint that had returned fitted on no node](bugs/checkpoint-fits-nowhere.md)
- [A child that crashed as its job succeeded lost its last lines](bugs/lost-child-loses-its-last-lines.md)
- [A child that was lost as its job succeeded delivered older files](bugs/lost-child-delivers-older-files.md)
- [A child's last line was lost if it had no newline](bugs/unfinished-line-is-lost.md)
- [A cluster of one machine never checkpointed again once it had known a second](bugs/single-machine-never-again.md)
- [A controller that slept for two weeks deleted every ended job as it woke](bugs/sleeping-controller-forgets-jobs.md)
- [A controller took itself for one more controller](bugs/controller-is-its-own-peer.md)
- [A coupled job that had been parted was never brought together](bugs/parted-job-stays-parted.md)
- [A coupled job was suspended for a small excess, and got no CPU](bugs/suspended-job-gets-no-cpu.md)
- [Pacing left cores idle between checkpoints](bugs/checkpoints-eat-paced-shares.md)
- [Short children were put on one node while others had none](bugs/children-are-heaped-up.md)
- [The judge of shares left out recoveries, and believed charges from any time](bugs/judges-left-time-out.md)
- [Threads on full nodes never changed places](bugs/full-nodes-never-swap-threads.md)
- [A coupled job that was held up was taken for a free one](bugs/stalled-job-seems-free.md)
- [A coupled borrower was packed on machines that its ranks could not divide](bugs/ranks-are-packed-unevenly.md)
- [Sleepers keep nodes idle while no tenant contends](bugs/sleepers-keep-a-node-idle.md)
- [A move for memory left a coupled job uneven](bugs/rank-takes-a-new-jobs-room.md)
- [A thread on disk took the room that was made for a move](bugs/waiting-thread-takes-a-detours-room.md)
- [A coupled job that was ending never replaced a lost copy](bugs/ending-job-keeps-one-copy.md)
- [A crash lost files that fitted in no checkpoint](bugs/crash-loses-files-that-fit-in-no-checkpoint.md)
- [A crash made a pthread repeat all its short sleeps](bugs/pthread-repeats-its-sleeps.md)
- [A crash shuffled the values of a channel that joins had put in order](bugs/crash-reorders-a-channel.md)
- [A crash takes a stopped rank's last line](bugs/crash-takes-a-stopped-ranks-last-line.md)
- [A crash while files were delivered made them pass the limit on storage](bugs/redelivery-takes-the-storage.md)
- [A deep path got an honest worker killed](bugs/deep-path-kills-the-worker.md)
- [A deleted file failed its job, or another of its tenant](bugs/deleted-file-fails-the-job.md)
- [A deleted file kept the disks full, or a write never returned](bugs/deleted-file-keeps-the-disks-full.md)
- [A delivery that 7a560f1 began was cut short after the upgrade](bugs/voided-delivery-of-7a560f1.md)
- [A device on standard input read as empty](bugs/device-on-standard-input.md)
- [A drain threw away a job's work if its cut was slow](bugs/drain-loses-a-slow-cut.md)
- [A false exit held up every tenant's quota, and blocked a drain](bugs/false-exit.md)
- [A few seconds of short sleeps left a pthread's turn at five minutes](bugs/ticks-leave-a-long-turn.md)
- [A field that was skipped on one side still changed a value](bugs/one-sided-field-changes-a-value.md)
- [A file that was cut short crashed its worker, and that counted against the job](bugs/damaged-file-crashes-a-worker.md)
- [A file that was written until a small limit was lost](bugs/file-written-until-a-small-limit-is-lost.md)
- [A crash lost unsaved files that were made from mail](bugs/crash-loses-unsaved-files-made-from-mail.md)
- [A restore skipped just the volumes that it was needed for](bugs/restore-skips-the-lost-volumes.md)
- [SIGTERM let the last sound copy go](bugs/sigterm-trusts-a-rotten-copy.md)
- [A replaced head that came back threw its successor out of etcd](bugs/replaced-head-evicts-its-successor.md)
- [Lost output ended a whole running array](bugs/lost-output-ends-a-running-array.md)
- [A job whose store failed took no last checkpoint](bugs/failed-store-skips-the-last-checkpoint.md)
- [An ended job's unfinished lines were joined](bugs/unfinished-lines-are-joined.md)
- [A hung disk cost its node the lease](bugs/hung-disk-costs-its-node-the-lease.md)
- [Second copies filled one disk while the others had room](bugs/sleepers-copies-fill-one-disk.md)
- [A rack that had just restarted got no copies](bugs/restarted-rack-gets-no-copies.md)
- [The first cancel of a failing job lost its files](bugs/first-cancel-of-a-failing-job-loses-files.md)
- [After a restore, the scrub of volumes stopped for good](bugs/restore-stops-the-scrub.md)
- [Nodes that were stopped in turn, or with no leader, saved nothing](bugs/nodes-stopped-in-turn-save-nothing.md)
- [A voided delivery of 7a560f1 had lost a file's name](bugs/voided-delivery-has-lost-a-name.md)
- [Results that had been accepted still passed a small limit](bugs/accepted-results-pass-a-small-limit.md)
- [A rank that could not be saved hung once it had printed 16 MB](bugs/unsaved-rank-that-prints-hangs.md)
- [A file that was written until `EDQUOT` was lost](bugs/file-written-until-the-limit-is-lost.md)
- [A head that was replaced at a new address left a dead voter](bugs/replaced-head-leaves-a-dead-voter.md)
- [A job whose large file was lost still showed as a success](bugs/job-with-a-lost-file-shows-success.md)
- [A mapped file was older than its thread's last line](bugs/mapped-file-is-older-than-its-last-line.md)
- [A node on another's folder, or under another name, deleted its copies](bugs/wrong-folder-deletes-copies.md)
- [A request that its client had given up undid a later one](bugs/late-request-undoes-a-later-one.md)
- [A restart during an upgrade spoilt the way back](bugs/early-restart-spoils-the-way-back.md)
- [A restore, or an old catalog, destroyed both copies of large files](bugs/restore-loses-large-files.md)
- [A restore lost the files of an array's finished tasks](bugs/restore-loses-an-arrays-finished-tasks.md)
- [A second crash restored older files](bugs/second-crash-restores-older-files.md)
- [A thread that could not be restored cost the others their files](bugs/broken-thread-costs-another-its-files.md)
- [After a failover, a node skipped its drain on SIGTERM](bugs/sigterm-skips-its-drain-after-a-failover.md)
- [Replicates drew the same random numbers](bugs/replicates-share-a-seed.md)
- [Files lost their modes, and dot files their names](bugs/modes-and-dot-files.md)
- [A 32-bit call ended a job early, with status 0](bugs/32-bit-call-ends-a-job.md)
- [After a join, the values of early descendants were missed](bugs/first-of-many-grandchildren-is-missed.md)
- [Rot after a power cut left a single machine one write old](bugs/rot-after-a-power-cut-rolls-back.md)
- [Slow MPI polls missed a message](bugs/slow-polls-miss-a-message.md)
- [A file was refused with a fifth of the memory still free](bugs/file-grows-by-too-much.md)
- [A finished job waited for ever for a child that it did not need](bugs/lost-child-holds-up-success.md)
- [A folder of a few thousand files could not be an input](bugs/folder-of-many-inputs.md)
- [A healthy worker was killed while parked threads' pages were queued on a slow link](bugs/parked-threads-kill-their-worker.md)
- [A holder passed its declared memory with other threads' logs](bugs/logs-pass-the-holder.md)
- [A holder whose disk hung stopped checkpoints for ever](bugs/hung-disk-stops-checkpoints.md)
- [A huge stack frame overwrote another rank's heap](bugs/huge-stack-frame.md)
- [A hung disk stopped its node, and threads on other nodes with it](bugs/hung-disk-stops-its-node.md)
- [A job computed from damaged code or a damaged mapping, and its node died before anybody noticed](bugs/mapped-input-rots.md)
- [A job read a damaged input, and its node died before anybody noticed](bugs/rotten-input-and-a-dead-node.md)
- [A job succeeded without its unjoined children's files and output](bugs/unjoined-children-lose-their-results.md)
- [A job that ended just after a crash delivered old files in silence](bugs/cancel-after-a-crash-loses-files.md)
- [A job that failed or was cancelled lost what its other ranks had printed](bugs/failed-job-loses-its-last-output.md)
- [A job that was ending did not say that the controllers' disks were full](bugs/ending-job-hides-a-full-disk.md)
- [A job that was ending gave up its files when the other nodes were silent](bugs/cancel-in-a-power-cut.md)
- [A job waited for a dead disk without saying so](bugs/dead-disk-holds-up-a-restore.md)
- [A job whose inputs took hours to upload never started](bugs/long-upload-never-starts.md)
- [A job whose rank had failed lost files in a crash](bugs/failed-job-loses-files-in-a-crash.md)
- [A job whose ranks ended one by one could not be moved](bugs/ending-ranks-pin-their-job.md)
- [A job whose workers were full blocked a drain for good](bugs/full-workers-block-a-drain.md)
- [A job within its quota was killed for printing](bugs/printing-is-killed.md)
- [A job's success waited for a second machine that it did not need](bugs/success-waits-for-a-second-machine.md)
- [A key that was used again got the old job's id](bugs/reused-key-gets-old-job-id.md)
- [A large tenant's lag stopped at what small ones could owe](bugs/large-tenants-lag-stops.md)
- [A leader whose disk failed its syncs led for ever](bugs/leader-cannot-sync.md)
- [A leader whose disk hung led for ever](bugs/controller-disk-hangs.md)
- [A leader whose disk was full led for ever](bugs/leader-with-a-full-disk-leads-for-ever.md)
- [A leader with no room for one input held up its job for ever, and refused uploads](bugs/leader-has-no-room-for-an-input.md)
- [A light tenant got half its share after a recovery](bugs/light-tenant-short-after-a-recovery.md)
- [A link's memory was freed under a worker that was stopped](bugs/link-is-freed-under-a-worker.md)
- [A long log killed its worker](bugs/long-log-kills-the-worker.md)
- [A loop that started many short pthreads was refused](bugs/many-short-pthreads.md)
- [A lost reply turned `tenant remove` and `forget` into errors](bugs/lost-reply-becomes-an-error.md)
- [A lost thread never got room that two small moves would have made](bugs/lost-thread-never-gets-room.md)
- [A lost thread that had no room held up its tenant's other jobs](bugs/lost-thread-holds-up-its-tenant.md)
- [A lowered quota never bound a running job](bugs/lowered-quota.md)
- [A machine's faults used up a thread's 25 losses](bugs/bad-disk-fails-a-job.md)
- [A message that fitted on no node had its receiver moved for ever](bugs/message-fits-nowhere.md)
- [A message was dropped if its receiver's worker died during a move](bugs/message-lost-in-a-move.md)
- [A misspelt limit was confirmed and ignored, and bad bodies had unlisted statuses](bugs/bad-bodies.md)
- [A moment's claim to very many threads kept many CPUs](bugs/moments-claim-keeps-many-cpus.md)
- [A mutex with priority inheritance let two pthreads in](bugs/inheriting-mutex-does-not-exclude.md)
- [A new leader forgot that a job had been set back](bugs/new-leader-forgets-a-setback.md)
- [A node did not notice a quota of CPU, and lent a starved worker's CPU](bugs/hidden-quota.md)
- [A node forgot its quota, and a lone thread was owed more than any node had](bugs/quota-is-forgotten.md)
- [A node kept 72 MiB for each worker that did not read](bugs/unread-messages-fill-a-node.md)
- [A node that could not start a kernel thread went deaf, or wedged a move](bugs/no-kernel-thread.md)
- [A node that died together with the leader did not set its job back](bugs/loss-with-the-leader-gets-no-setback.md)
- [A node that the others could not reach made an allocation fail](bugs/cut-off-node-fails-an-allocation.md)
- [A node with a full disk held threads for ever](bugs/full-disk-holds-threads.md)
- [A node's certificate passed as a controller's](bugs/node-key-answers-as-controller.md)
- [A node's reboot or drain made an allocation fail](bugs/absent-node-fails-an-allocation.md)
- [A page that could not be read was saved as zeros](bugs/unreadable-page-becomes-zeros.md)
- [A parent missed the values of a child that it had joined](bugs/joined-childs-values-are-missed.md)
- [A parent missed the values of its children's children](bugs/grandchilds-values-are-missed.md)
- [A path could go through what was no folder](bugs/paths-through-what-is-no-folder.md)
- [A pause of the controller made an allocation fail](bugs/outage-leaves-mail-in-the-quota.md)
- [A pool of workers was thought to want a fifth of its share](bugs/pool-is-starved.md)
- [A preemption left a sender behind a receive](bugs/preemption-strands-a-sender.md)
- [A private cluster's folder was left behind, and nobody was told where](bugs/private-cluster-is-left-unnamed.md)
- [A private mapping went stale without the promised warning](bugs/private-mapping-goes-stale.md)
- [A pthread could be starved of a mutex for ever](bugs/starved-of-a-mutex.md)
- [A pthread that computed until told to stop starved the others](bugs/busy-pthread-starves-the-rest.md)
- [A pthread that counted while it waited hung its job](bugs/spin-that-counts.md)
- [A pthread that polled for a file never gave up its turn](bugs/polling-pthread-keeps-its-turn.md)
- [A pthread that slept with `select` or `poll` hung its rank](bugs/sleep-by-select-hangs.md)
- [A pthread that waited by spinning hung its job](bugs/spinning-pthread-keeps-its-turn.md)
- [A pthread that waited for a spin lock hung its job](bugs/spin-lock-hangs.md)
- [A pthread that worked until another set a flag never ended](bugs/timer-pthread-never-runs.md)
- [A rank that was seen waiting lost its weight](bugs/waiting-rank-loses-its-weight.md)
- [A light tenant ran alone after a failover](bugs/light-tenant-runs-alone-after-a-failover.md)
- [A receive with a short timeout never heard that its sender had ended](bugs/timed-receive-misses-the-end.md)
- [A receiver remembered every dropped clone of a sender](bugs/dropped-clones-pile-up.md)
- [A receiver's crash made its sender's allocation fail](bugs/crash-leaves-mail-in-the-quota.md)
- [A recovery needed memory that had been given to other threads](bugs/freed-memory-is-needed-again.md)
- [A replay that strayed went unnoticed once its receiver had ended](bugs/stray-replay-unnoticed.md)
- [A replay's overdraft let a cheat hold more than before](bugs/overdraft-helps-a-cheat.md)
- [A restored receiver's allocation waited for ever for its own mail](bugs/allocation-waits-for-its-own-mail.md)
- [A right program could not have a stack of over 16 MiB](bugs/stack-stops-at-16-mib.md)
- [A rollback and a stop erased a finished rank's files](bugs/finished-rank-loses-its-files.md)
- [A second drain waited for a cut that could never be taken](bugs/second-drain-waits-for-ever.md)
- [A send from a thread-local's destructor aborted the job](bugs/request-from-a-thread-local-aborts.md)
- [A send within the quota was starved by its neighbours' small messages](bugs/send-is-starved.md)
- [A sender took the quota of a receiver that polled](bugs/sender-takes-a-pollers-quota.md)
- [A sender waited for ever behind a receiver that polled](bugs/poller-holds-its-sender-back.md)
- [A sender waited for ever if its receiver first waited on another port](bugs/waits-through-a-receive.md)
- [A slow checkpoint and one crash cost a cancelled job its files](bugs/slow-checkpoint-costs-a-cancel-its-files.md)
- [A slow leader set every node's time back](bugs/queued-heartbeat-is-a-wrong-clock.md)
- [A slow plan, or a thousand waiting jobs, stalled the leader](bugs/slow-plans-stall-the-leader.md)
- [A small job shared a core with a worker that could have waited](bugs/small-job-shares-a-core.md)
- [A sound job was taken for set back](bugs/sound-job-is-taken-for-set-back.md)
- [A spawn whose argument could not be encoded kept a channel open](bugs/refused-value-keeps-a-channel-open.md)
- [A storm of moves deadlocked a node](bugs/storm-of-moves-deadlocks.md)
- [A tenant could use files that it had not uploaded](bugs/uploads-are-shared.md)
- [A tenant that moved its threads could hold any amount of mail](bugs/moved-mail-escapes-quota.md)
- [A tenant's neighbour paid for its checkpoints](bugs/neighbour-pays-for-checkpoints.md)
- [A thread kept moving among equally crowded nodes](bugs/thread-tours-crowded-nodes.md)
- [A thread landed on a node after `drain` had returned](bugs/thread-lands-on-a-drained-node.md)
- [A thread of 16 MiB wrote a checkpoint of 600 MiB](bugs/checkpoint-past-memory.md)
- [A thread that outgrew every node that could be dialled waited](bugs/thread-outgrows-the-dialled-nodes.md)
- [A thread that was moved into a full worker went back to its checkpoint](bugs/drain-moves-into-a-full-worker.md)
- [A thread that was moved without a pause hardly ran](bugs/thread-is-moved-without-a-pause.md)
- [A thread that was stolen back landed without its pages](bugs/stolen-back-without-pages.md)
- [A thread whose offer was never answered took no more checkpoints](bugs/offer-is-never-answered.md)
- [A variable that was given twice had its earlier value](bugs/variable-given-twice.md)
- [A vast mapping of zeros killed the worker at a warm move](bugs/large-reservation-kills-the-worker.md)
- [A worker could hide all its memory from its node](bugs/worker-hides-its-memory.md)
- [A worker that claimed to have a thread to run, and ran none, starved other tenants](bugs/idle-claim-starves-others.md)
- [A worker that could not start was held against its job](bugs/worker-that-cannot-start.md)
- [A worker that was slow to answer held up other tenants' restores and moves](bugs/stalled-worker-holds-up-others.md)
- [A worker was killed for the page tables of its mapped inputs](bugs/vast-inputs-kill-their-worker.md)
- [Adding a node made a small tenant's spawns fail](bugs/added-node-refuses-spawns.md)
- [After a change of leader, a node whose clock was in doubt held up every job's success](bugs/doubted-clock-holds-up-success.md)
- [After a change of leader, one lost thread held back all of its tenant's quota](bugs/new-leader-holds-back-a-quota.md)
- [After a crash in a job's end, its files were older than its last lines](bugs/files-older-than-the-last-line.md)
- [After a crash, joined children counted against the quota](bugs/joined-child-takes-quota.md)
- [After a power loss, one wrong clock cut sleeps short and stayed in the threads](bugs/wrong-clock-after-a-power-loss.md)
- [After a preemption, two receiving pthreads held their sender back](bugs/two-receivers-hold-a-sender-back.md)
- [After one crash, replays reserved their peaks all at once](bugs/replays-reserve-their-peaks.md)
- [After two old disks a job succeeded with a wrong sum](bugs/two-old-disks-give-a-wrong-sum.md)
- [An MPI wait for ranks that had ended hung, unless it named one](bugs/mpi-waits-for-ended-ranks.md)
- [An allocation was refused while the move that made room for it was under way](bugs/slow-move-fails-an-allocation.md)
- [An empty message was received twice](bugs/empty-message-is-received-twice.md)
- [An etcd member that could not run locked out a healthy one](bugs/learner-that-cannot-run-keeps-its-place.md)
- [An etcd member went on voting after its folder was deleted](bugs/health-overlooks-a-deleted-etcd-folder.md)
- [An honest worker was killed for time that its own node had taken from it](bugs/throttled-worker-is-killed.md)
- [An input came back after the file that replaced it was removed](bugs/replaced-input-comes-back.md)
- [An input's empty folder did not exist for the job](bugs/empty-input-folder.md)
- [An old crash of a receiver that polls slowly made an allocation hang](bugs/old-crash-hangs-an-allocation.md)
- [An outage was owed to one tenant](bugs/an-outage-is-owed-to-one-tenant.md)
- [An upload that was tried again was charged for each try, and that failed its tenant's other job](bugs/retried-upload-kills-a-job.md)
- [Another tenant's replay could keep a request for memory waiting for ever](bugs/replay-holds-up-other-tenants.md)
- [Blank flags for a target hid a project's own, and `--config` hid Tidewater's](bugs/blank-flags-hide-the-projects.md)
- [Children that had exited kept their places](bugs/exited-children-keep-their-places.md)
- [Children that were never granted passed the allowance for exited threads](bugs/ungranted-children-pass-the-allowance.md)
- [Children's output tore a line of a job's only rank](bugs/children-tear-a-lone-ranks-line.md)
- [Common linker options made a program crash before `main`](bugs/linker-options-break-the-program.md)
- [Ctrl-C on `run | tee log` lost the job's files](bugs/closed-pipe-loses-files.md)
- [Ended jobs and unused uploads were kept for ever if the leader changed often](bugs/short-terms-never-expire-anything.md)
- [Ending turns after many calls broke programs whose pthreads receive mail](bugs/cut-turns-and-mail.md)
- [Every port on which a thread had sent to itself stayed in its mailbox](bugs/own-ports-leak.md)
- [Filled gaps overflowed a cache that had held all that a program used](bugs/filled-gaps-crowd-the-cache.md)
- [Five calls gave other answers than on Linux, and said nothing](bugs/silently-other-answers.md)
- [In two cases the planner makes no room that it could make](bugs/planner-makes-no-room.md)
- [Jobs computed from a damaged copy of an input](bugs/cached-input-rots.md)
- [Jobs that wrote at once passed their tenant's limit on storage](bugs/output-passes-storage.md)
- [Light tenants were held back beside a tenant that did not use its share](bugs/ceilings-starve-light-tenants.md)
- [Lines that ranks printed were torn](bugs/printed-lines-are-torn.md)
- [Locking a robust mutex whose owner had ended hung](bugs/robust-mutex-hangs.md)
- [MPI programs that count on buffering hung beside a poll, or stood still for minutes](bugs/mpi-sends-that-need-buffering.md)
- [Mail that had been received made an allocation fail](bugs/received-mail-takes-the-quota.md)
- [Mail that passed the quota hung its job in silence](bugs/mail-past-quota.md)
- [No room was made on the only node that could hold a growing thread](bugs/no-room-is-made-on-a-larger-node.md)
- [Nodes that died during moves failed a job, as if its worker had crashed](bugs/broken-moves-fail-a-job.md)
- [Nodes that were all stopped at once saved nothing](bugs/whole-fleet-stops-and-saves-nothing.md)
- [On a full disk the reserve can be too small for an etcd member to join again](bugs/reserve-is-too-small-for-etcd.md)
- [On a node without userfaultfd, a job computed from a damaged input and succeeded](bugs/input-rots-without-userfaultfd.md)
- [Once etcd had reached its quota, the cluster was down for good](bugs/etcd-quota.md)
- [One awkward name kept all later files from being fetched](bugs/one-name-blocks-fetch.md)
- [One failed checkpoint and a crash cost a cancelled job its files](bugs/retried-checkpoint-costs-a-cancel-its-files.md)
- [One false want of room for mail made every node look full](bugs/false-want-fills-the-cluster.md)
- [A second delivery cut a file short](bugs/second-delivery-cuts-a-file-short.md)
- [A message that fitted nowhere cost a job its files](bugs/refused-message-costs-files.md)
- [One file that the leader's disk could not read hung `logs` and jobs](bugs/leader-has-a-bad-sector.md)
- [One flipped bit in one etcd member lost confirmed writes, or the whole catalog](bugs/rot-in-one-etcd-member.md)
- [One job's output filled the disk, and the whole cluster froze](bugs/output-fills-the-catalogs-disk.md)
- [One large write to standard output was cut short](bugs/large-write-cut-short.md)
- [One node that nobody could dial hung every job, and `health` was content](bugs/node-that-nobody-can-dial.md)
- [One node's key could read or destroy any checkpoint](bugs/node-key-destroys-checkpoints.md)
- [One node's key could speak as any node](bugs/node-key-poses-as-another.md)
- [One task that passed the storage limit ended its whole array](bugs/one-task-past-the-storage-limit-ends-its-array.md)
- [OpenMP waited for ever for a checkpoint that it did not need](bugs/openmp-outgrows-the-disks.md)
- [Output whose sync had failed was later counted as a copy](bugs/failed-sync-is-trusted.md)
- [Packing, or a crash, drove a healthy job past `vm.max_map_count`](bugs/packing-passes-the-limit-of-mappings.md)
- [Piped input could seek, and two more calls answered otherwise than on Linux](bugs/piped-input-can-seek.md)
- [Repairs of large files trusted a bad sector, or never ended](bugs/repairs-of-volumes-never-end.md)
- [Replays that had each taken half of a node never ended](bugs/replays-give-way-for-ever.md)
- [Right MPI programs hung or ran out of memory, because every send was eager](bugs/mpi-sends-are-all-eager.md)
- [Room that moved mail left behind could be filled again, if it had grown with quota](bugs/moved-mail-leaves-paid-room.md)
- [Saved files were given up on a timer](bugs/files-given-up-on-a-timer.md)
- [Seven calls reported success and did something else](bugs/calls-that-did-something-else.md)
- [Several uploads of one file at once failed their tenant's running job](bugs/twin-uploads-kill-a-job.md)
- [Slow MPI polls can miss a message after many quick ones](bugs/slow-polls-miss-a-message.md)
- [Some MPI calls gave numbers that the standard rules out](bugs/mpi-wrong-counts.md)
- [Some calls were refused without the promised notice](bugs/refused-without-a-notice.md)
- [Some checks were skipped, or could not fail](bugs/checks-that-could-not-fail.md)
- [Stopping nodes made second copies while other files had no first](bugs/stopping-nodes-make-second-copies-first.md)
- [Stores to a shared mapping of a file were lost](bugs/shared-mapping-made-writable.md)
- [Tenants that nap were paid for their naps](bugs/naps-are-misread.md)
- [Tenants together could keep the leader busy, and strangers could displace other people's handshakes](bugs/floods-on-the-ports.md)
- [Tenants' data was readable by every user of the machine](bugs/files-readable-by-all.md)
- [The CPU time of `times` went back after a restore](bugs/cpu-time-goes-back.md)
- [The MPI library raised a floating-point exception](bugs/mpi-raises-a-floating-point-exception.md)
- [The Rust SDK changed a value that had a skipped field](bugs/skipped-field-changes-a-value.md)
- [The SDK never freed a channel, or what was left in it](bugs/channels-are-never-freed.md)
- [The crash of a third rank made an allocation fail](bugs/third-rank-leaves-mail-in-the-quota.md)
- [The extent of an MPI datatype with misaligned displacements was not padded](bugs/misaligned-types-are-not-padded.md)
- [The file that `--stdin` named was also in the job's folder](bugs/stdin-file-is-in-the-folder.md)
- [The last thread of a job waited for ever, with no word](bugs/last-thread-waits-for-anyone.md)
- [The leader committed nothing while it read a stored file back](bugs/reading-back-stalls-the-leader.md)
- [The leader went on serving a rotten upload](bugs/leader-serves-a-rotten-upload.md)
- [The leader's memory crept, because its spare kernel threads never ended](bugs/leader-keeps-spare-threads.md)
- [The logs of a coupled job's ranks took a holder past its memory](bugs/coupled-logs-pass-the-holder.md)
- [The mail of joined children came one message for each round trip](bugs/joined-childrens-mail-crawls.md)
- [The owner fell short whenever a small job came or went](bugs/weights-wait-for-a-heartbeat.md)
- [The owner kept falling short all through the spike](bugs/owner-keeps-falling-short.md)
- [The steps to restore a backup never ended](bugs/restore-waits-for-the-nodes.md)
- [Thousands of orders at once cost healthy nodes their leases](bugs/thousands-of-orders-at-once.md)
- [Threads that each sent a lot before they received waited for ever](bugs/senders-wait-for-one-another.md)
- [Threads that had exited filled the cluster](bugs/exited-threads-fill-the-cluster.md)
- [Threads with long logs were never restored](bugs/long-logs-are-never-restored.md)
- [Threads' records can take far more of a disk than their tenant's quota](bugs/records-fill-the-disk.md)
- [Two OS threads that wait on channels missed the end of a server](bugs/two-askers-miss-a-servers-end.md)
- [Two input folders with the same base name were merged](bugs/input-folders-are-merged.md)
- [Two pthreads that computed starved one that slept](bugs/two-workers-starve-a-ticking-pthread.md)
- [Two torn pages cost a node its whole store](bugs/blackout-tears-two-pages.md)
- [Two uploads at once made one leader after another give way](bugs/two-uploads-unseat-every-leader.md)
- [Under a `ulimit -f`, a job with many tiny inputs waited for ever](bugs/inputs-pass-ulimit.md)
- [Under steady faults a job kept none of its work](bugs/steady-faults-stop-a-job.md)
- [What a lie from a worker does to other tenants](bugs/what-a-worker-can-lie-about.md)
- [What was piped into a job was one more file in its folder](bugs/piped-input-is-a-file.md)
- [While one thread waits for a node, ended jobs use up their tenant's quota](bugs/ended-jobs-use-up-a-quota.md)
- [With huge pages, `realloc` after a warm move zeroed the buffer](bugs/huge-pages-zero-a-buffer.md)
- [Without userfaultfd, a mapped input that was read backwards in strides was never cached](bugs/columns-crawl.md)
- [Without userfaultfd, a small tenant's programs took whole nodes](bugs/programs-pass-the-quota.md)
- [Workers that their own node had stopped were killed for it](bugs/honest-workers-are-killed.md)
- [Workers' own memory was outside every quota](bugs/workers-outside-the-quota.md)
- [`--label` cut a long line in two](bugs/label-cuts-a-long-line.md)
- [`MPI_Waitsome` never completed a receive beside a send](bugs/waitsome-starves-receives.md)
- [`checkpoint()` never returned if a coupled rank exited at once](bugs/rank-exits-at-birth.md)
- [`drain` and `move` hung on a rank that had finished](bugs/drain-hangs-on-a-finished-rank.md)
- [`drain` returned while the node still had a thread's pages](bugs/drain-returns-early.md)
- [`drain` succeeded after an `undrain`, or undid it](bugs/drain-outlasts-an-undrain.md)
- [`drain` trusted a rotten copy of a suspended thread](bugs/drain-trusts-a-rotten-checkpoint.md)
- [`drain` waited without a word](bugs/drain-waits-in-silence.md)
- [`drain`, `health` and `forget` each let the last good copy go](bugs/last-copies-were-let-go.md)
- [`fetch` followed links out of its folder, and printed a job's names raw](bugs/fetch-follows-links.md)
- [`fetch` of lost output hung if the files had been listed before](bugs/fetch-waits-for-lost-output.md)
- [`fetch` succeeded with a file of zeros on a full network disk](bugs/fetch-overlooks-a-late-write-error.md)
- [`flock` excluded nothing](bugs/flock-excluded-nothing.md)
- [`forget` and `fetch` trusted an older copy of a checkpoint](bugs/forget-trusts-an-older-copy.md)
- [`forget` took the last copy of a checkpoint when the other holder had none](bugs/forget-trusts-a-missing-copy.md)
- [`forget` took the last copy of a running thread's checkpoint](bugs/forget-takes-a-living-threads-last-copy.md)
- [`forget` took the last copy of an exited thread's mail](bugs/forget-takes-the-last-mail.md)
- [`forget` took the last sound copy of a checkpoint when the other was corrupt](bugs/forget-takes-the-last-sound-copy.md)
- [`forget` trusts a disk that was rolled back to just after its last heartbeat](bugs/forget-trusts-a-disk-from-the-last-heartbeat.md)
- [`health --wait --rack` gave up while all nodes restarted](bugs/health-wait-gives-up-in-a-mass-restart.md)
- [`health` counted volumes that had been deleted](bugs/health-overlooks-deleted-volumes.md)
- [`health` said that a machine might be lost while a holder's disk was dead](bugs/health-overlooks-a-dead-disk.md)
- [`logs` never got past a job's large files](bugs/logs-never-pass-big-files.md)
- [`pthread_cancel` ended the job](bugs/cancelled-pthread-ends-the-job.md)
- [`run` deleted its private cluster with the only copy of the results](bugs/private-cluster-drops-results.md)
- [`run` failed if another client of its tenant was slowly sending the same input](bugs/slow-twin-fails-a-run.md)
- [`run` gave up while the leader read a large input back](bugs/run-gives-up-while-an-input-is-checked.md)
- [`run` reported failure while its job ran](bugs/run-fails-but-job-starts.md)
- [`run` waited for ever if a member of its private cluster died](bugs/private-cluster-loses-a-member.md)
- [`setrlimit` reported success and did nothing](bugs/raised-stack-limit-is-ignored.md)
- [`sigwait` returned at once](bugs/sigwait-does-not-wait.md)
- [`tidewater build` dropped a project's flags, and so built another program](bugs/build-drops-the-projects-flags.md)

## Designs that were built and retired

The code of each is in the history. Other rejected options fell on paper, or were tried and never committed,
and their entries say so.

| design | why it lost | built in | retired in |
|---|---|---|---|
| Piggybacked logging, and payloads at the receiver's holders | [Each has a ruinous case](logging.md) | `849b31e` | `e863f2d` |
| Weights from one multiplier for each tenant | [They swing where targets cannot be met](fair-share.md#finding-the-weights) | `afd0e4a` | `9a9d673` |
| Two debts for each tenant, and two rules for ceilings | [The books paid the wrong tenant](fair-share.md#exact-books) | `48a3e2e` | `218e26e` |
| A planner of ten rules | [It missed P4 on 260 of 300 random loads](one-planner.md) | `c28b9be` | `5ce090a` |
| Reservations before weights | [As many loads missed P4](reservations.md) | `713d6f9` | `eb68a14` |
| Warm moves from the disk alone | [The links stood idle](warm-moves.md) | `584eae8` | `7cdfed9` |
| Warm moves by disk or by link, thread by thread | [One large thread held up a lane](warm-moves.md) | `7cdfed9` | `5ac2490` |
| Only as many runners as a worker's rate pays for | [No gain](thread-model.md#fewer-runners-for-a-throttled-worker-no-gain), until [it was measured again](cores.md) | `dd7dcd5` | `14986da`; brought back in `0a096a5` |
| Spinning through a lockstep thread's waits | [The waits were too long](cores.md), until [it was tried for short steps](short-waits.md) | `80e4452` | `9b7f7ba`; brought back in `5302a64` |
| A takeover time that grows with the lease | [Failovers on a slow disk got worse](catalog.md) | `1e6bcb0` | `1e90055` |
| Restores before checkpoints, on the disks | [It gained nothing](recovery.md#time) | `5b03e0a` | `f70399c` |
| Warm readers at a lower priority than tenants | [It slowed the handover](keeping-the-share.md#when-moves-crowd-the-tenants) | `c1e4629` | `92af1a8` |
| A borrower held below its share, for the owner's sake | [It already pays for its moves](keeping-the-share.md#the-owners-margin) | `da90209` | `72a6b5f` |
| A second wave to even out large hot threads | [It idled the nodes that it left](large-hot-threads.md#no-scheduler-can-grow-it-back-in-time) | `53338f6` | `581e4af` |
| Turns on the link for parked threads | [The stalls grew longer](parking.md#against-waiting-for-the-link) | `905215f` | `ebb0722` |
