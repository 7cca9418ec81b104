# The journal

One file for each decision: the problem, what was tried with its numbers, what was chosen, and the wrong guesses.
Most figures were taken on a shared and busy machine, and say so. [docs/RESULTS.md](../docs/RESULTS.md) has the current ones, and
[the glossary](../docs/GLOSSARY.md) has the words.

The history between 0.3.0 (`16955706`) and 0.4.0 was squashed. So an entry's hash from that time is only the label of a build, and is not in the history.

## Threads

| entry | what was decided |
|---|---|
| [The thread model](thread-model.md) | Each thread is a private instance of a whole static executable, so any program can be moved at any instruction. |
| [Ranks of several cores](parallel-ranks.md) | Fibres run their own code in parallel, and one lock serves all their calls. |
| [Addresses](address-scheme.md) | Each job has the whole address space, and a thread asks the directory for more of it as it grows. |
| [Isolation](isolation.md) | A node believes the kernel's accounting, and never what a worker says of itself. |
| [One table of reservations](memory-table.md) | The leader keeps leases as rows with a job and a class, and every wait names what it waits for. |
| [Sharing memory](memory-shares.md) | Memory is lent, and taken back by suspending threads to their checkpoints. |
| [Turns in memory](memory-turns.md) | A job that needs more than its tenant's share gets turns, which the tenant pays for by waiting. |
| [The queue and arrays](queue.md) | A task is a job only while it runs, and those that overtake a large job take only what it leaves. |
| [Jobs' accounts](job-accounts.md) | Nodes report totals, and a tenant's usage is a running total that thins with age. |
| [A node's memory](node-memory.md) | What a node declares covers its own overhead, and records are passed on in parts, so that mail is never in memory twice. |
| [Change sets](change-sets.md) | A thread gives back the difference between its files and its view, and the client applies each change only to the version that it began from. |
| [MPI](mpi.md) | Each pair of ranks has one stream, so that most receives need no log. Long sends are [no longer eager](bugs/mpi-sends-are-all-eager.md). |

## The promises

| entry | what was decided |
|---|---|
| [Ownership](ownership.md) | A move's intent is recorded before the pause and its commit after, so no frozen thread waits for consensus. |
| [Holders](holders.md) | Checkpoints lie on two nodes that do not change when the thread moves. One that has restarted is not believed alone. |
| [Spot machines and racks](spot-machines-and-racks.md) | A node drains itself on SIGTERM, and a copy is moved whenever it could be on a node that stays, or in another rack. |
| [The checkpoint store](checkpoint-store.md) | Pages go by direct I/O into one copy-on-write file, and logs into a small journal. |
| [Fast checkpoints](fast-checkpoints.md) | Pages are written ahead of the pause, and the disks write while the stream goes on. The log has no sync to spare. |
| [Torn sectors](torn-sectors.md) | Each batch of the store's journal has pages of its own, and a mark after its sync tells rot from a torn write. |
| [Large disk blocks](large-disk-blocks.md) | A node lays its files out for its disk's blocks, and a controller refuses those over 4 KiB. |
| [The limits of durability](limits-of-durability.md) | Three losses take faults past the model, and no design ends them. |
| [No timer gives up a file](no-timer-gives-up-a-file.md) | An ending job waits for a replay's mail or store until a person hurries it. |
| [Three hangs](three-hangs.md) | A job that gives way records its total need, an exited thread keeps no statics, and a first poll is repeated. |
| [Stored formats](stored-formats.md) | Stored values grow only at their ends, a traced schema guards them, and a job keeps the answers that it was admitted under. |
| [Removing jobs](removing-jobs.md) | A tombstone in the catalog lasts until every controller has deleted its copy. |
| [One account of storage](storage-account.md) | A thread is granted room before it accepts a write, so a delivery only commits. |
| [Defragmenting etcd](defragmenting-etcd.md) | Only a voter that has caught up is defragmented, and the supervisors take turns without writing to etcd. |
| [Mail](mail.md) | Reliability is end to end, between mailboxes that move and roll back with their threads. |
| [Logging](logging.md) | Logging is synchronous and messages stay with their senders. Two faster designs were built, and lost. |
| [Recovering a job as a whole](job-recovery.md) | A small MPI job keeps no messages and waits for no log, and all its ranks roll back together. |
| [Output without replay](tentative-output.md) | A rank with `--cpus` stores its output at once as tentative, and commits it at a checkpoint. |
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
| [Dividing the leader](dividing-the-leader.md) | Nodes and storage are types with private state, and a test supplies the leader's clock. Jobs are next. |
| [The catalog](catalog.md) | etcd holds a log of commits, and not a key for each entry. |
| [etcd's lost write](etcd-lost-write.md) | Some versions of etcd lose a write when they are killed, so Tidewater runs only versions that it was tested on. |
| [Which etcd to accept](etcd-versions.md) | 3.5.30 joins 3.4.23. 3.5.16 passes our tests, and is refused for its known faults with learners. |
| [Rebuilding etcd](etcd-rebuild.md) | When no majority can resume, the cluster is rebuilt from its best log. |
| [Health](health.md) | One command says whether a machine may be lost, from answers given after it was asked. |
| [Limits on the API](api-limits.md) | A tenant is charged for the time that its requests took, and a flood displaces only its own connections. |
| [The user's side](the-users-side.md) | Every request is short and safe to repeat, so a client outlives its controller. |
| [The SDK's encoding](sdk-encoding.md) | Fields and variants go by name, in CBOR. No ready-made bridge from serde kept every value. |
| [The time-stamp counter](time-stamp-counter.md) | `rdtsc` faults and is logged, but only in programs that have it, since the switch alone is dear. |
| [Processes](processes.md) | A thread's processes take turns in its own extents, and forks of one another change places there. |
| [Dynamic programs](dynamic-programs.md) | A program brings its own loader and libraries, whose code is mapped from the worker's cache and never moved. |
| [Views and holes](views-and-holes.md) | A private view and a shared mapping of one page are open in turn, and a page that cannot be known fails its job. |
| [Limits of programs](limits-of-programs.md) | Why a rank's pointer can reach another rank, and why its files cannot. |
| [Fixed addresses](fixed-addresses.md) | A job with a program that is not position-independent has a process for each thread, which its node treats as one worker. |
| [Published names](published-names.md) | Names follow from the array's own files, and what loses a name is kept. |
| [The workspace](workspace.md) | A job sees its user's files at their true paths, under a copy-on-write layer, and guesses only decide what is sent ahead. |
| [Earlier jobs](earlier-jobs.md) | A job that runs after others finds their changes laid over its view, and a file is copied only when it is read. |
| [Edits that move no time](edits-without-times.md) | A fetch goes by the hashes of what was sent and by which files are mapped, since a store through a mapping may leave a file's times alone. |
| [Stale reads](stale-reads.md) | Logical clocks, which cost nothing until a rank changes a file, show whether another read it too late. |
| [Late files](late-files.md) | A client sends a file when its job first wants it, by a rule of its own, and the leader binds it once. Large uploads go in chunks. |
| [Snakemake](snakemake.md) | A plugin sends each of its jobs whole, and the profile for 7 sends a rule's command as it stands. |
| [Stores](stores.md) | Nodes fetch remote inputs by range into a bounded file, and publish a job's files once they are final. |
| [Scale](scale.md) | What broke on the way to 1,000 nodes, in order, and how each was mended. |
| [Separate machines](fleet.md) | What 16 and 100 VMs showed that one machine had not, and a checkpoint carried from Intel to AMD. |
| [Cells](cells.md) | Other controllers renew the leases of a large cluster, under warrants from the leader. |
| [Tiny threads](tiny-threads.md) | Whole nodes for tenants of tiny threads, moves in groups, and nodes that put work off before they risk their leases. |
| [A thousand nodes, again](thousand-nodes.md) | Seven bottlenecks between no job finishing and all of them, and what is left. |
| [Sixteen machines](sixteen-machines.md) | The spike on 16 VMs, and the target's bytes, where coupled jobs were scattered and, on 200 machines, the leader was overwhelmed. |
| [Machines of two cores](two-core-machines.md) | A target that can be passed on small machines, its runs on 60 of them, and how copies are kept off full disks. |
| [The leader's lock](the-leaders-lock.md) | The planner is lent out for each plan, and leases are renewed under a lock of their own. |

## The spike

| entry | what was decided |
|---|---|
| [Its workload](spike-workload.md) | How a job of 1,900 threads has its answer checked without being run twice. |
| [The baseline](baseline.md) | The first version that ran it, which is commit `dee073c`, and what it measured. |
| [Random loads](random-loads.md) | Of some twenty changes to the planner, none mends more than a few of the loads that miss P4. |
| [Placement by rule](placement-by-rule.md) | Six rules with dead bands replaced the first objective, and have since given way to another. |
| [A last rule](redress.md) | One more rule went by measured shares, and searched for the moves that would mend them. It went with the others. |
| [One objective](one-objective.md) | Packing, lack, unevenness and links are terms of one price. It replaces the rules, and packs heavy borrowers, but still misses P4 on half of the random loads. |
| [Placement beside jobs that wait](gaps-of-coupled-jobs.md) | A few free threads fill their gaps, and their ranks move together and seldom. |
| [Accounts through faults](accounts-through-faults.md) | Lags are never paused, nodes carry unsaved use to the next leader, and there are no ceilings. |
| [Weights in a recovery](weights-in-a-recovery.md) | CPU that stalled jobs leave goes by targets, lost ranks keep their demand, and nobody is owed an outage. |
| [One planner](one-planner.md) | One account for each tenant, one objective and one search replaced ten rules. It still misses P4 on some loads. |
| [Planning for what lasts](steady-planning.md) | Moves follow a job's usual demand and pay for their CPU, and weights keep shares on the nodes that are still serving. |
| [Its earlier figures](one-planner-figures.md) | What the planner measured before it was steadied. |
| [Reservations](reservations.md) | Serving some tenants first kept P4 no more often than weights do. It lists why P4 is still missed. |
| [Lending the gaps](lending-gaps.md) | What a bursty tenant leaves goes to borrowers in the kernel's idle class, and nobody spins beside them. |
| [Short children](short-children.md) | A short child runs in its parent's worker, and becomes one entry of its log. |
| [Starts, clocks and acks](cheap-threads.md) | A template skips glibc's CPUID traps, and a vDSO calls the gate. |
| [Shares that the kernel keeps](kernel-shares.md) | On whole cores, each tenant has a cgroup, whose weight the node corrects by its lag. The arbiter has replaced it. |
| [Dips in the owner's share](dips-in-a-handover.md) | Seven causes of late dips in a handover, and why short jobs set `net_error`. |
| [Charging](charging.md) | On a full machine, a tenant pays for the node's work on its behalf. |
| [Lost time](lost-time.md) | Each thread is in one state, timed by whoever can see it, and the kernel's accounts bound the sum. |
| [Fair share](fair-share.md) | CPU is handed over by weights, and threads move only to make possible what weights cannot do. |
| [Shrinking](shrinking.md) | Each tenant gives up machines in a fixed order, so its checkpoints can lie where it will go. |
| [Keeping the share](keeping-the-share.md) | Why an owner fell short now and then all through a spike, cause by cause. |
| [Large hot threads](large-hot-threads.md) | A borrower whose threads take seconds to move keeps a spare machine, and is paid for its slow return beforehand. |
| [Handovers with large threads](heavy-handovers.md) | A borrower of large threads keeps a spare machine and grows back without flapping. `spike-hot` cannot be packed within P4. |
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
| [The spike, beside 0.3.0](against-0.3.0.md) | Pauses are shorter. Two faults slowed the regrowth, and are fixed. Why packing was slower, and less work was counted, is not known. Later pairs did not show less work. |
| [The runs of 0.4.0](runs-of-0.4.0.md) | Every full-size run behind the current figures, with the bad ones and the state of the host. |
| [The owner's late lapses](late-lapses.md) | Each is several small losses at once, of which split shots and short jobs are the largest. No two jobs or nodes share the steps of their timed checkpoints. |
| [What it costs to start a task](cost-of-a-start.md) | A node asks CPUID and searches a program once, and a submission waits for one commit. Each job still has a fresh worker. |
| [Where the spike's CPU goes](overhead.md) | Fewer wake-ups for messages and logs, arrivals that wait for their turns, and hot pages left unprotected. |
| [Fewer wake-ups](fewer-wake-ups.md) | Longer ticks for threads that only compute, and one call to each replica for all small appends. The spike's `overhead` did not move. |
| [Huge pages](huge-pages.md) | Only dense spans are promoted, and writes are still tracked by small pages. |
| [The crypto library](crypto-library.md) | aws-lc seals twice as fast as ring, and needs only gcc. |
| [Long messages](long-messages.md) | Two attacks on a round trip of 1 MiB, neither of which showed a gain. |
| [A message's path](message-path.md) | Where a round trip's time goes, and how the memory that mail takes is bounded. |
| [The core arbiter](core-arbiter.md) | While tenants contend, each core has one holder, and changes hands whenever a thread blocks or wakes. |
| [Ranks go round](ranks-go-round.md) | Ranks with long steps move from core to core, since every step waited for the slowest. |
| [The arbiter by default](arbiter-by-default.md) | Ranks with short steps go first, a node paces while it measures strangers on its cores, and cgroup weights are retired. |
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
| [A gate that judges the code](gate-on-a-busy-machine.md) | Shares are judged against what the cores had left, and timed steps get disks of their own. |
| [The audits](audit.md) | What independent auditors found, by testing the promises from outside. |
| [An independent check of 0.4.0](last-check-of-0.4.0.md) | P1 to P3 held under power cuts, and the losses that were found lay in chains of jobs and in links. |
| [Past results](past-results.md) | Every run of the spike, the shares and the peers up to `7a560f1`, and what the fixes for correctness cost. |
| [Past runs at scale](past-scale-runs.md) | Every run of 10 to 1,000 nodes, the soak and the model up to `7a560f1`. |
| [Tests that fail now and then](flaky-tests.md) | What running the suite over and over, on overloaded machines, found. |
| [Chance failures of new cases](chance-failures-of-new-cases.md) | What stalls, slow syncs and a busy host did to the newest cases. |

## Bugs

One file for each: how it showed, what caused it, how it was fixed, which test shows it and what the fix cost.
[The known issues](../docs/KNOWN-ISSUES.md) list those that are still open.

- [`--input ../proc` listed the job's processes](bugs/input-named-proc-lists-processes.md)
- [`--label` cut a long line in two](bugs/label-cuts-a-long-line.md)
- [`--overwrite` misled links to mirrors](bugs/overwrite-redirects-an-earlier-runs-link.md)
- [`--overwrite` redirects a link to an input](bugs/overwrite-redirects-a-link-to-an-input.md)
- [`--time` counted waits for the cluster](bugs/time-limit-counts-a-silent-node.md)
- [`--time` counted work that a crash had undone](bugs/time-limit-counts-redone-work.md)
- [`<(command)` as an argument passed for absent](bugs/process-substitution-passes-for-absent.md)
- [`realpath` did not resolve `/job`](bugs/job-does-not-resolve-to-the-working-folder.md)
- [`rm -rf /job` emptied the user's folder](bugs/rm-of-job-removes-the-users-files.md)
- [`srun` was not found in a batch script for `sh`](bugs/srun-is-not-found-outside-bash.md)
- [A `-ffast-math` program's answer depended on where it ran](bugs/fast-math-depends-on-placement.md)
- [0.3.0's fetch dropped results in silence](bugs/older-fetch-drops-results-in-silence.md)
- [`--overwrite` left an earlier job's file stale](bugs/overwrite-leaves-an-earlier-jobs-file-stale.md)
- [A 32-bit call ended a job early, with status 0](bugs/32-bit-call-ends-a-job.md)
- [`A` and `a` replaced each other in a folder that ignores case](bugs/names-that-differ-in-case-replace-each-other.md)
- [A backup by hard links fails a job](bugs/backup-by-links-fails-a-job.md)
- [A backup that was restored at new addresses never got a leader](bugs/restore-at-a-new-address.md)
- [A bare mount point on FUSE was taken for the FUSE mount](bugs/inner-fuse-mount-is-taken-for-the-outer.md)
- [A batch script lost a variable that it used in an index or under `declare -i`](bugs/batch-scripts-index-loses-its-variable.md)
- [A batch script's `TMPDIR` held its user's files](bugs/slurm-scripts-tmpdir-is-not-its-own.md)
- [A batch script had no TMPDIR](bugs/slurm-script-has-no-tmpdir.md)
- [A batch script lost variables that it named](bugs/slurm-script-loses-named-variables.md)
- [A batch script's comment sent a secret](bugs/slurm-comment-sends-a-secret.md)
- [A blackout just after rot in one etcd member lost confirmed writes](bugs/blackout-just-after-rot.md)
- [A blank, foreign or old catalog erased checkpoints and output](bugs/blank-or-old-catalog.md)
- [A borrower grew back by copying every thread in full](bugs/spike-regrows-cold.md)
- [A borrower was left on the nodes that it had shrunk to](bugs/borrower-is-stranded.md)
- [A broken link in a neighbouring package stopped `run`](bugs/import-module-ships-every-neighbour.md)
- [A broken rank cost the others their last checkpoint](bugs/broken-rank-skips-the-last-checkpoint.md)
- [A cache filled its disk with halves of ranges](bugs/cache-fills-a-disk-with-halves.md)
- [A cache of checked blocks took its node past `--memory`](bugs/cache-and-heaps-pass-the-node.md)
- [A cancel after a crash dropped a wide rank's output in silence](bugs/cancel-after-a-crash-drops-output-in-silence.md)
- [A cancel lost a rank's files, though an empty node had room for it](bugs/cancel-loses-files-beside-an-empty-node.md)
- [A cancel waited for checkpoints that kept failing](bugs/cancel-waits-for-a-checkpoint-that-cannot-fit.md)
- [A cancelled array hid its failures](bugs/cancelled-array-hides-its-failures.md)
- [A cancelled job never ended in a full cluster](bugs/cancelled-job-runs-on-in-a-full-cluster.md)
- [A cancelled job published over a later one](bugs/cancelled-job-publishes-over-a-later-one.md)
- [A cancelled job waited for room that its own stopped threads held](bugs/cancel-has-no-room.md)
- [A cancelled `MPI_Issend` could never be waited for](bugs/cancelled-issend-hangs.md)
- [A catalog that went back in the same power cut as its nodes was not noticed](bugs/old-catalog-in-a-power-cut.md)
- [A change of leader held up a refusal for three times the job's age](bugs/new-leader-revives-an-old-setback.md)
- [A changed list leaves an array's stale results](bugs/changed-list-leaves-a-stale-result.md)
- [A checkpoint that had returned fitted on no node](bugs/checkpoint-fits-nowhere.md)
- [A child outlived its death signal](bugs/child-outlives-its-death-signal.md)
- [A child that crashed as its job succeeded lost its last lines](bugs/lost-child-loses-its-last-lines.md)
- [A child that was lost as its job succeeded delivered older files](bugs/lost-child-delivers-older-files.md)
- [A child's last line was lost if it had no newline](bugs/unfinished-line-is-lost.md)
- [A cluster of one machine never checkpointed again once it had known a second](bugs/single-machine-never-again.md)
- [A command could abort as it exited](bugs/run-aborts-as-it-exits.md)
- [A comment after a tab had a batch script refused](bugs/comment-after-a-tab-refuses-a-script.md)
- [A controller crashed when it could not start a kernel thread](bugs/controller-panics-without-a-process-id.md)
- [A controller that reached itself at a translated address counted its disk twice](bugs/translated-address-counts-a-disk-twice.md)
- [A controller that slept for two weeks deleted every ended job as it woke](bugs/sleeping-controller-forgets-jobs.md)
- [A controller took itself for one more controller](bugs/controller-is-its-own-peer.md)
- [A controller's full disk cost an ending job its last lines](bugs/full-controller-costs-an-ending-job-its-lines.md)
- [A copied link to a sent file was dropped](bugs/copied-link-to-a-sent-file-is-dropped.md)
- [A copy of `/job` was the user's folder](bugs/copy-of-job-is-the-users-folder.md)
- [A copy of an input folder linked back to the original](bugs/copied-input-folder-links-to-the-original.md)
- [A coupled borrower was packed on machines that its ranks could not divide](bugs/ranks-are-packed-unevenly.md)
- [A coupled job filled disks of the advised size, and never checkpointed again](bugs/coupled-job-outgrows-its-disks.md)
- [A coupled job that had been parted was never brought together](bugs/parted-job-stays-parted.md)
- [A coupled job that was ending never replaced a lost copy](bugs/ending-job-keeps-one-copy.md)
- [A coupled job that was held up was taken for a free one](bugs/stalled-job-seems-free.md)
- [A coupled job was suspended for a small excess, and got no CPU](bugs/suspended-job-gets-no-cpu.md)
- [A crash failed a program that wrote unset bytes](bugs/crash-fails-a-program-that-writes-unset-bytes.md)
- [A crash gave a job's quota to the queue](bugs/crash-gives-a-jobs-quota-to-the-queue.md)
- [A crash lost files that fitted in no checkpoint](bugs/crash-loses-files-that-fit-in-no-checkpoint.md)
- [A crash lost unsaved files that were made from mail](bugs/crash-loses-unsaved-files-made-from-mail.md)
- [A crash made a pthread repeat all its short sleeps](bugs/pthread-repeats-its-sleeps.md)
- [A crash of sender and receiver lost unsaved files](bugs/crash-of-both-ranks-loses-unsaved-files.md)
- [A crash repeated a sleep beside a receive](bugs/crash-repeats-a-sleep-beside-a-receive.md)
- [A crash rolls back a healthy rank](bugs/crash-rolls-back-a-healthy-rank.md)
- [A crash shuffled the values of a channel that joins had put in order](bugs/crash-reorders-a-channel.md)
- [A crash takes a stopped rank's last line](bugs/crash-takes-a-stopped-ranks-last-line.md)
- [A crash that took the leader too gave a job's quota to the queue](bugs/crash-with-the-leader-gives-quota-to-the-queue.md)
- [A crash while files were delivered made them pass the limit on storage](bugs/redelivery-takes-the-storage.md)
- [A cut between two nodes held up a job with no reason given](bugs/cut-between-two-nodes-has-no-reason.md)
- [A cut between two nodes stops their mail](bugs/cut-between-two-nodes-stops-their-mail.md)
- [A damaged file counted against its job](bugs/damaged-file-counts-against-its-job.md)
- [A deep path got an honest worker killed](bugs/deep-path-kills-the-worker.md)
- [A deleted file failed its job, or another of its tenant](bugs/deleted-file-fails-the-job.md)
- [A deleted file kept the disks full, or a write never returned](bugs/deleted-file-keeps-the-disks-full.md)
- [A delivery that 7a560f1 began was cut short after the upgrade](bugs/voided-delivery-of-7a560f1.md)
- [A dependent job believed bare mount points](bugs/late-mount-fails-a-dependent-array.md)
- [A dependent job was listed long before it started](bugs/queued-job-is-listed-before-it-starts.md)
- [A device on standard input read as empty](bugs/device-on-standard-input.md)
- [A disk whose syncs took over 3 s never finished a seal or a first log](bugs/slow-disk-never-finishes-a-write.md)
- [A drain threw away a job's work if its cut was slow](bugs/drain-loses-a-slow-cut.md)
- [A failing script lost the end of its log](bugs/failing-script-loses-its-log.md)
- [A false exit held up every tenant's quota, and blocked a drain](bugs/false-exit.md)
- [A fault's frame lacked its cause](bugs/fault-frame-lacks-its-cause.md)
- [A fetch passed over a published append that had been replaced](bugs/fetch-passes-over-a-replaced-published-append.md)
- [A fetch repeated a published append](bugs/fetch-repeats-a-published-append.md)
- [A fetched link could lead anywhere](bugs/fetched-link-sends-a-private-file.md)
- [A fetched link replaced its own target](bugs/fetched-link-destroys-its-own-target.md)
- [A fetched link to an input read another file](bugs/fetched-link-to-an-input-leads-elsewhere.md)
- [A few seconds of short sleeps left a pthread's turn at five minutes](bugs/ticks-leave-a-long-turn.md)
- [A field that was skipped on one side still changed a value](bugs/one-sided-field-changes-a-value.md)
- [A FIFO was dropped with no notice](bugs/fifo-is-dropped-without-a-notice.md)
- [A file that a script wrote beside itself was dropped](bugs/results-beside-a-script-vanish.md)
- [A file that was cut short crashed its worker, and that counted against the job](bugs/damaged-file-crashes-a-worker.md)
- [A file that was moved to /tmp and changed there was destroyed](bugs/file-changed-in-tmp-is-destroyed.md)
- [A file that was moved to /tmp and rewritten there was destroyed](bugs/file-sorted-in-tmp-is-destroyed.md)
- [A file that was written until a small limit was lost](bugs/file-written-until-a-small-limit-is-lost.md)
- [A file that was written until `EDQUOT` was lost](bugs/file-written-until-the-limit-is-lost.md)
- [A file was refused with a fifth of the memory still free](bugs/file-grows-by-too-much.md)
- [A file's cache took the program's memory](bugs/file-cache-takes-the-programs-memory.md)
- [A finished job waited for ever for a child that it did not need](bugs/lost-child-holds-up-success.md)
- [A first round committed a point whose holders had been dismissed](bugs/first-round-commits-dismissed-holders.md)
- [A folder of a few thousand files could not be an input](bugs/folder-of-many-inputs.md)
- [A folder that could not be synced was published in for ever](bugs/folder-that-cannot-be-synced-stops-publishing.md)
- [A folder that was moved to another volume stopped all publishing there](bugs/larger-volume-stops-publishing-for-a-week.md)
- [A folder with over 64 names below it had one link](bugs/crowded-folder-has-one-link.md)
- [A full disk kept the checkpoints of jobs that had ended](bugs/full-disk-keeps-ended-jobs.md)
- [A gateway's 404 passed for a removed input](bugs/gateways-404-passes-for-a-removed-input.md)
- [A hard link to a symbolic link was a copy](bugs/hard-link-to-a-link-is-a-copy.md)
- [A head that was replaced at a new address left a dead voter](bugs/replaced-head-leaves-a-dead-voter.md)
- [A head took a running member's place in etcd](bugs/head-takes-anothers-place.md)
- [A healthy worker was killed while parked threads' pages were queued on a slow link](bugs/parked-threads-kill-their-worker.md)
- [A holder passed its declared memory with other threads' logs](bugs/logs-pass-the-holder.md)
- [A holder whose disk hung stopped checkpoints for ever](bugs/hung-disk-stops-checkpoints.md)
- [A huge stack frame overwrote another rank's heap](bugs/huge-stack-frame.md)
- [A hung disk cost its node the lease](bugs/hung-disk-costs-its-node-the-lease.md)
- [A hung disk stopped its node, and threads on other nodes with it](bugs/hung-disk-stops-its-node.md)
- [A hung disk used up a time limit](bugs/hung-disk-uses-up-a-time-limit.md)
- [A job after another tenant's read stale files](bugs/job-after-another-tenants-reads-stale-files.md)
- [A job after one of 0.3.0 read stale files](bugs/job-after-an-older-one-reads-stale-files.md)
- [A job computed from damaged code or a damaged mapping, and its node died before anybody noticed](bugs/mapped-input-rots.md)
- [A job could not remove an input folder](bugs/rule-cannot-remove-its-output-folder.md)
- [A job destroyed write-protected files](bugs/write-protected-files-are-destroyed.md)
- [A job found other commands, libraries and locales than the shell does](bugs/job-found-other-commands.md)
- [A job gave way and came straight back](bugs/job-gives-way-and-comes-straight-back.md)
- [A job grew beyond the cluster while some of it was on disk](bugs/job-outgrows-the-cluster-from-disk.md)
- [A job of 0.3.0 was charged twice for its results](bugs/upgrade-charges-a-jobs-results-twice.md)
- [A job read a damaged input, and its node died before anybody noticed](bugs/rotten-input-and-a-dead-node.md)
- [A job succeeded without its unjoined children's files and output](bugs/unjoined-children-lose-their-results.md)
- [A job that a slow store admitted read a later input](bugs/slow-submission-reads-a-later-input.md)
- [A job that could not start held up others](bugs/job-that-never-fits-takes-the-cluster.md)
- [A job that ended just after a crash delivered old files in silence](bugs/cancel-after-a-crash-loses-files.md)
- [A job that failed or was cancelled lost what its other ranks had printed](bugs/failed-job-loses-its-last-output.md)
- [A job that had given way never came back](bugs/job-that-gave-way-never-comes-back.md)
- [A job that its mail had stopped hung for ever, once a rank had moved](bugs/moved-mail-past-quota.md)
- [A job that still ran gave way for good](bugs/job-that-still-runs-gives-way-for-good.md)
- [A job that waited for quota stopped its tenant's queue](bugs/job-that-waits-for-quota-stops-the-whole-queue.md)
- [A job that was admitted unlisted missed a removed input](bugs/late-listing-misses-a-removed-file.md)
- [A job that was denied AVX-512 chose code for it](bugs/unlike-machines-choose-avx512-code.md)
- [A job that was ending did not say that the controllers' disks were full](bugs/ending-job-hides-a-full-disk.md)
- [A job that was ending gave up its files when the other nodes were silent](bugs/cancel-in-a-power-cut.md)
- [A job that was suspended in a replay lost lines](bugs/suspension-in-a-replay-loses-lines.md)
- [A job waited for a dead disk without saying so](bugs/dead-disk-holds-up-a-restore.md)
- [A job waited unseen for quota that was kept for nobody](bugs/job-waits-unseen-for-kept-quota.md)
- [A job whose inputs took hours to upload never started](bugs/long-upload-never-starts.md)
- [A job whose large file was lost still showed as a success](bugs/job-with-a-lost-file-shows-success.md)
- [A job whose rank had failed lost files in a crash](bugs/failed-job-loses-files-in-a-crash.md)
- [A job whose ranks ended one by one could not be moved](bugs/ending-ranks-pin-their-job.md)
- [A job whose store failed gave up on a slow checkpoint](bugs/failed-store-skips-a-slow-checkpoint.md)
- [A job whose store failed took no last checkpoint](bugs/failed-store-skips-the-last-checkpoint.md)
- [A job whose workers were full blocked a drain for good](bugs/full-workers-block-a-drain.md)
- [A job within its quota was killed for printing](bugs/printing-is-killed.md)
- [A job's busy ranks stayed on one node](bugs/busy-ranks-stay-on-one-node.md)
- [A job's own trial of its output folder failed its late listing](bugs/own-probe-fails-a-late-listing.md)
- [A job's success waited for a second machine that it did not need](bugs/success-waits-for-a-second-machine.md)
- [A join hid a child's failure after it had returned](bugs/join-hides-a-late-failure.md)
- [A key hid its user's linked folder](bugs/key-hides-the-users-linked-folder.md)
- [A key that was used again got the old job's id](bugs/reused-key-gets-old-job-id.md)
- [A large Go program crashed as it started](bugs/go-loses-its-zero-register.md)
- [A large queued job held up other tenants for as long as an overtaker ran](bugs/lasting-overtaker-holds-other-queues.md)
- [A large tenant's lag stopped at what small ones could owe](bugs/large-tenants-lag-stops.md)
- [A later job ignored fetched tasks](bugs/later-job-ignores-fetched-tasks.md)
- [A later job missed a folder's mode](bugs/later-job-misses-a-folders-mode.md)
- [A later job destroyed an edit that kept a file's time](bugs/later-job-destroys-an-edit-that-kept-its-time.md)
- [A leader whose disk failed its syncs led for ever](bugs/leader-cannot-sync.md)
- [A leader whose disk hung led for ever](bugs/controller-disk-hangs.md)
- [A leader whose disk was full led for ever](bugs/leader-with-a-full-disk-leads-for-ever.md)
- [A leader with a full disk failed a job that read an earlier one's file](bugs/full-leader-fails-a-later-job.md)
- [A leader with no room for one input held up its job for ever, and refused uploads](bugs/leader-has-no-room-for-an-input.md)
- [A leftover in `TMPDIR` failed a Snakemake rule](bugs/rule-fails-by-a-leftover-in-tmpdir.md)
- [A light tenant got half its share after a recovery](bugs/light-tenant-short-after-a-recovery.md)
- [A light tenant ran alone after a failover](bugs/light-tenant-runs-alone-after-a-failover.md)
- [A link in the place of a store led out of it](bugs/link-in-place-of-a-store-leads-out.md)
- [A link that was closed at one end swallowed a job's mail](bugs/half-closed-link-swallows-mail.md)
- [A link through a link read another task's result](bugs/link-through-a-link-gives-another-tasks-file.md)
- [A link to a folder led to another task's file, or to only part of the folder](bugs/tasks-link-leads-to-another-tasks-file.md)
- [A link to a shared input was left out](bugs/link-to-a-shared-input-is-dropped.md)
- [A link's memory was freed under a worker that was stopped](bugs/link-is-freed-under-a-worker.md)
- [A listing in JSON printed a tenant's control characters](bugs/json-listing-prints-a-tenants-escapes.md)
- [A listing returned files that were made during it](bugs/listing-returns-files-made-during-it.md)
- [A living process had no folder in `/proc`, and the user had no name](bugs/living-process-has-no-proc-folder.md)
- [A locked append is taken for a rewrite (open)](bugs/locked-append-is-taken-for-a-rewrite.md)
- [A lone controller's disk is the only copy](bugs/lone-controllers-disk-is-the-only-copy.md)
- [A lone replacement head answered for the cluster](bugs/lone-replacement-answers-for-the-cluster.md)
- [A lone static program missed the files beside it](bugs/static-program-misses-the-file-beside-it.md)
- [A lone thread stayed on too small a node](bugs/lone-thread-stays-on-a-small-node.md)
- [A long log killed its worker](bugs/long-log-kills-the-worker.md)
- [A long message to itself killed a thread's worker](bugs/long-message-to-itself-kills-the-worker.md)
- [A long reason crashed the administrator's `jobs`](bugs/long-reason-crashes-the-administrators-listing.md)
- [A loop over a pipe ran one job](bugs/loop-over-a-pipe-runs-one-job.md)
- [A loop that started many short pthreads was refused](bugs/many-short-pthreads.md)
- [A lost reply has an object written twice (open)](bugs/lost-reply-writes-an-object-twice.md)
- [A lost reply turned `tenant remove` and `forget` into errors](bugs/lost-reply-becomes-an-error.md)
- [A lost thread never got room that two small moves would have made](bugs/lost-thread-never-gets-room.md)
- [A lost thread that had no room held up its tenant's other jobs](bugs/lost-thread-holds-up-its-tenant.md)
- [A lowered quota never bound a running job](bugs/lowered-quota.md)
- [A machine's faults used up a thread's 25 losses](bugs/bad-disk-fails-a-job.md)
- [A mapped file was older than its thread's last line](bugs/mapped-file-is-older-than-its-last-line.md)
- [A mapped sparse result passed the limit on storage](bugs/mapped-holes-count-as-storage.md)
- [A member stopped working when nobody read its log](bugs/stalled-log-stops-a-member.md)
- [A message that fitted nowhere cost a job its files](bugs/refused-message-costs-files.md)
- [A message that fitted on no node had its receiver moved for ever](bugs/message-fits-nowhere.md)
- [A message was dropped if its receiver's worker died during a move](bugs/message-lost-in-a-move.md)
- [A misspelt limit was confirmed and ignored, and bad bodies had unlisted statuses](bugs/bad-bodies.md)
- [A mode was lost beside another task's append](bugs/mode-is-lost-beside-anothers-append.md)
- [A module got the system's library in place of its environment's](bugs/programs-rpath-is-not-searched-for-modules.md)
- [A moment's claim to very many threads kept many CPUs](bugs/moments-claim-keeps-many-cpus.md)
- [A move for memory left a coupled job uneven](bugs/rank-takes-a-new-jobs-room.md)
- [A mutex with priority inheritance let two pthreads in](bugs/inheriting-mutex-does-not-exclude.md)
- [A named output in /tmp was dropped](bugs/named-output-in-tmp-is-dropped.md)
- [A new file was appended to a backup](bugs/new-file-is-appended-to-a-backup.md)
- [A new job waited for what another had lost](bugs/new-job-waits-for-what-another-lost.md)
- [A new leader counted old recoveries again](bugs/new-leader-counts-recoveries-again.md)
- [A new leader forgot that a job had been set back](bugs/new-leader-forgets-a-setback.md)
- [A new leader forgot the storage that was kept for a result](bugs/new-leader-forgets-a-results-reserve.md)
- [A new leader gave away a name whose upload was still open](bugs/failover-forgets-who-claimed-a-name.md)
- [A new leader spread a packed borrower out again](bugs/new-leader-unpacks-the-borrower.md)
- [A new leader took bare mount points for a shared folder](bugs/restart-makes-bare-mount-points-shared.md)
- [A node did not notice a quota of CPU, and lent a starved worker's CPU](bugs/hidden-quota.md)
- [A node forgot its quota, and a lone thread was owed more than any node had](bugs/quota-is-forgotten.md)
- [A node kept 72 MiB for each worker that did not read](bugs/unread-messages-fill-a-node.md)
- [A node kept CPU idle for a tenant that could not come](bugs/cpu-is-kept-idle-for-an-absent-tenant.md)
- [A node never forgot jobs that ended together](bugs/node-never-forgets-jobs-that-end-together.md)
- [A node on another's folder, or under another name, deleted its copies](bugs/wrong-folder-deletes-copies.md)
- [A node that could not start a kernel thread went deaf, or wedged a move](bugs/no-kernel-thread.md)
- [A node that died together with the leader did not set its job back](bugs/loss-with-the-leader-gets-no-setback.md)
- [A node that had not joined deleted another's large files](bugs/unjoined-node-deletes-anothers-files.md)
- [A node that had returned was left empty](bugs/returned-node-is-left-empty.md)
- [A node that lacked an inner mount shortened a listing](bugs/unmounted-subfolder-shortens-a-listing.md)
- [A node that none could dial stopped an array's publishing](bugs/undialled-node-stops-an-arrays-publishing.md)
- [A node that the others could not reach made an allocation fail](bugs/cut-off-node-fails-an-allocation.md)
- [A node that was cut off stopped publishing](bugs/cut-off-node-stops-publishing.md)
- [A node with a full disk held threads for ever](bugs/full-disk-holds-threads.md)
- [A node's certificate passed as a controller's](bugs/node-key-answers-as-controller.md)
- [A node's reboot or drain made an allocation fail](bugs/absent-node-fails-an-allocation.md)
- [A notice in a long call failed the replay](bugs/notice-during-a-copy-fails-the-replay.md)
- [A page that could not be read was saved as zeros](bugs/unreadable-page-becomes-zeros.md)
- [A pair of sockets hid or dropped its bytes](bugs/socket-pair-hides-its-bytes.md)
- [A parent missed the values of a child that it had joined](bugs/joined-childs-values-are-missed.md)
- [A parent missed the values of its children's children](bugs/grandchilds-values-are-missed.md)
- [A parent that could not be listed failed a publishing](bugs/unreadable-parent-fails-publishing.md)
- [A parent waited ten seconds for a child that had ended](bugs/parent-waits-for-a-silent-child.md)
- [A partly suspended ring crawls](bugs/partly-suspended-ring-crawls.md)
- [A passing cut let refused nodes fail a job](bugs/passing-cut-lets-refused-nodes-fail-a-job.md)
- [A path could go through what was no folder](bugs/paths-through-what-is-no-folder.md)
- [A pause of the controller made an allocation fail](bugs/outage-leaves-mail-in-the-quota.md)
- [A pinned thread was moved off a cramped node in vain](bugs/pinned-thread-is-evicted-in-vain.md)
- [A pipeline starved beside processes that compute](bugs/pipeline-starves-beside-two-computing-processes.md)
- [A pool of workers was thought to want a fifth of its share](bugs/pool-is-starved.md)
- [A preemption left a sender behind a receive](bugs/preemption-strands-a-sender.md)
- [A private cluster took a publishing job's links with it](bugs/private-cluster-loses-links.md)
- [A private cluster's folder was left behind, and nobody was told where](bugs/private-cluster-is-left-unnamed.md)
- [A private mapping went stale without the promised warning](bugs/private-mapping-goes-stale.md)
- [A private result was replaced by a node with another uid](bugs/private-result-is-replaced-by-another-task.md)
- [A pthread could be starved of a mutex for ever](bugs/starved-of-a-mutex.md)
- [A pthread that computed until told to stop starved the others](bugs/busy-pthread-starves-the-rest.md)
- [A pthread that counted while it waited hung its job](bugs/spin-that-counts.md)
- [A cancel waits for a holder whose copy is corrupt (open)](bugs/cancel-waits-for-a-rotten-holder.md)
- [A closed log keeps an etcd member down (open)](bugs/closed-log-keeps-an-etcd-member-down.md)
- [A later job's `--overwrite` hides a withheld rename (open)](bugs/later-jobs-overwrite-hides-a-withheld-rename.md)
- [A link to `/job` is left out (open)](bugs/link-to-job-is-left-out.md)
- [A pthread that polled for a file never gave up its turn](bugs/polling-pthread-keeps-its-turn.md)
- [A pthread that slept with `select` or `poll` hung its rank](bugs/sleep-by-select-hangs.md)
- [A pthread that waited by spinning hung its job](bugs/spinning-pthread-keeps-its-turn.md)
- [A pthread that waited for a spin lock hung its job](bugs/spin-lock-hangs.md)
- [A pthread that worked until another set a flag never ended](bugs/timer-pthread-never-runs.md)
- [A pthread was told that its own rank had ended](bugs/pthread-is-told-that-its-own-rank-has-ended.md)
- [A queued job waited for quota that its own cache could have freed](bugs/queued-job-waits-where-its-cache-would-do.md)
- [A queued job with URLs was refused while all nodes rebooted](bugs/rebooting-nodes-refuse-a-job-with-urls.md)
- [A queued task was refused room for a message](bugs/queued-task-is-refused-after-a-new-leader.md)
- [A rack that had just restarted got no copies](bugs/restarted-rack-gets-no-copies.md)
- [A rank that could not be saved hung once it had printed 16 MB](bugs/unsaved-rank-that-prints-hangs.md)
- [A rank that was seen waiting lost its weight](bugs/waiting-rank-loses-its-weight.md)
- [A rank used a stale file unnoticed](bugs/stale-file-is-used-unnoticed.md)
- [A rank waited for ever for one that had finalized](bugs/finalized-rank-is-waited-for.md)
- [A read that hung gave no reason](bugs/hung-read-gives-no-reason.md)
- [A receive held up the other OS threads of its rank](bugs/receive-holds-up-a-pthread.md)
- [A receive never timed out if a handler polled](bugs/timeout-never-comes-if-a-handler-polls.md)
- [A receive with a short timeout never heard that its sender had ended](bugs/timed-receive-misses-the-end.md)
- [A receiver remembered every dropped clone of a sender](bugs/dropped-clones-pile-up.md)
- [A receiver's crash made its sender's allocation fail](bugs/crash-leaves-mail-in-the-quota.md)
- [A recovery needed memory that had been given to other threads](bugs/freed-memory-is-needed-again.md)
- [A refusal inside a 200 hung publishing](bugs/refusal-inside-a-200-hangs-publishing.md)
- [A refused abort counted as done](bugs/refused-abort-lets-a-cancelled-job-publish.md)
- [A remote input's key was only a link](bugs/result-below-a-key-is-published-elsewhere.md)
- [A removed job's credentials stay in the catalog's files](bugs/secrets-linger-in-the-catalog.md)
- [A rename left a file's time of change](bugs/rename-leaves-the-change-time.md)
- [A renamed folder leaves behind a file whose name has a control character](bugs/renamed-folder-leaves-its-icon-behind.md)
- [A replaced head that came back threw its successor out of etcd](bugs/replaced-head-evicts-its-successor.md)
- [A replay gave back the storage that was kept for a result](bugs/replay-returns-a-results-reserve.md)
- [A replay that strayed went unnoticed once its receiver had ended](bugs/stray-replay-unnoticed.md)
- [A replay's overdraft let a cheat hold more than before](bugs/overdraft-helps-a-cheat.md)
- [A request just under a node's capacity is never refused (open)](bugs/last-bytes-of-a-node-are-never-refused.md)
- [A request that its client had given up undid a later one](bugs/late-request-undoes-a-later-one.md)
- [A rerun failed if its folder had been renamed](bugs/rerun-cannot-find-its-renamed-folder.md)
- [A rerun kept a file's old time](bugs/rerun-keeps-a-files-old-time.md)
- [A rerun left its old file in a renamed folder](bugs/rerun-leaves-its-old-file-in-a-renamed-folder.md)
- [A rerun left its old result if another rank wrote the new one](bugs/rerun-by-another-rank-leaves-its-old-result.md)
- [A rerun published two of its files under one name](bugs/rerun-publishes-two-files-under-one-name.md)
- [A rerun replaced what another task had published under 8d25f939](bugs/rerun-after-the-upgrade-replaces-anothers-result.md)
- [A reserve could hold no mail, and outlived its thread](bugs/reserved-memory-cannot-hold-a-message.md)
- [A restart during an upgrade spoilt the way back](bugs/early-restart-spoils-the-way-back.md)
- [A restart fires a suspended job's alarm](bugs/restart-fires-a-suspended-jobs-alarm.md)
- [A restarted etcd member sometimes took eight seconds to vote again](bugs/dropped-change-delays-an-etcd-member.md)
- [A restarted etcd member stayed out while the leader's disk was slow](bugs/slow-etcd-member-keeps-a-restarted-one-out.md)
- [A restarted node never joined while the controller's disk was slow](bugs/slow-controller-disk-keeps-a-node-out.md)
- [A restore can fill the nodes' disks](bugs/restore-fills-the-nodes-disks.md)
- [A restore lost the files of an array's finished tasks](bugs/restore-loses-an-arrays-finished-tasks.md)
- [A restore skipped just the volumes that it was needed for](bugs/restore-skips-the-lost-volumes.md)
- [A restore that waited used up a full disk's journal, and then never ended](bugs/waiting-restore-uses-up-a-full-disks-journal.md)
- [A restore, or an old catalog, destroyed both copies of large files](bugs/restore-loses-large-files.md)
- [A restored receiver's allocation waited for ever for its own mail](bugs/allocation-waits-for-its-own-mail.md)
- [A result lost the storage that was kept for it](bugs/mapping-a-result-gives-up-its-storage.md)
- [A result with two names passed the limit on storage](bugs/linked-result-written-until-the-limit-is-lost.md)
- [A revoked token still submitted jobs, and locked its tenant out](bugs/revoked-token-still-submits-and-locks-out.md)
- [A revoked token's download went on at the old leader](bugs/revoked-download-goes-on-at-the-old-leader.md)
- [A right program could not have a stack of over 16 MiB](bugs/stack-stops-at-16-mib.md)
- [A rollback and a stop erased a finished rank's files](bugs/finished-rank-loses-its-files.md)
- [A rule cannot rename what it was sent](bugs/rerun-cannot-rename-its-by-product.md)
- [A rule saw part of a folder that it named](bugs/rule-sees-part-of-a-folder-that-it-names.md)
- [A rule's link let it replace undeclared files](bugs/rules-link-replaces-undeclared-files.md)
- [A rule's link was wrong in a linked folder](bugs/rules-link-dangles.md)
- [A run in a background function drained its loop's list](bugs/background-function-tears-a-list.md)
- [A running program could be overwritten](bugs/running-program-is-overwritten.md)
- [A script hid `MPI_Abort`, and one run took another's messages](bugs/script-hides-an-mpi-abort.md)
- [A script went on after Ctrl-C](bugs/ctrl-c-lets-the-script-go-on.md)
- [A script's own module gave way to an installed one](bugs/own-module-gives-way-to-an-installed-one.md)
- [A second crash restored older files](bugs/second-crash-restores-older-files.md)
- [A second delivery cut a file short](bugs/second-delivery-cuts-a-file-short.md)
- [A second drain waited for a cut that could never be taken](bugs/second-drain-waits-for-ever.md)
- [A second run in a remote input's folder exited with 125](bugs/second-run-in-a-remote-folder-fails.md)
- [A second shared view of a file went stale](bugs/second-view-is-stale.md)
- [A send from a thread-local's destructor aborted the job](bugs/request-from-a-thread-local-aborts.md)
- [A send that counted on buffering hung behind a rank that polled](bugs/mpi-send-behind-a-poll.md)
- [A send within the quota was starved by its neighbours' small messages](bugs/send-is-starved.md)
- [A `Sender` inside a request to a child that had ended was never dropped](bugs/request-to-a-joined-child-hangs.md)
- [A `Sender` inside a request to a thread that had ended was never dropped](bugs/request-to-an-ended-thread-hangs.md)
- [A sender that never arrived kept its channel open](bugs/unsent-sender-keeps-a-channel-open.md)
- [A sender took the quota of a receiver that polled](bugs/sender-takes-a-pollers-quota.md)
- [A sender waited for ever behind a receiver that polled](bugs/poller-holds-its-sender-back.md)
- [A sender waited for ever if its receiver first waited on another port](bugs/waits-through-a-receive.md)
- [A slash after a link moved its target](bugs/slash-after-a-link-moves-its-target.md)
- [A slow catalog made a stopping node call off all its moves](bugs/slow-controller-disk-undoes-a-drain.md)
- [A slow checkpoint and one crash cost a cancelled job its files](bugs/slow-checkpoint-costs-a-cancel-its-files.md)
- [A slow leader set every node's time back](bugs/queued-heartbeat-is-a-wrong-clock.md)
- [A slow plan, or a thousand waiting jobs, stalled the leader](bugs/slow-plans-stall-the-leader.md)
- [A slow uplink never finished a part](bugs/slow-uplink-never-finishes-a-part.md)
- [A small job shared a core with a worker that could have waited](bugs/small-job-shares-a-core.md)
- [A small result took the storage that was kept for a large one](bugs/small-result-takes-a-large-ones-reserve.md)
- [A small, lasting job hid a deadlock](bugs/small-lasting-job-deadlocks-an-array.md)
- [A Snakemake rule could not replace its own undeclared index](bugs/rerun-with-an-undeclared-index-fails.md)
- [A Snakemake rule failed by a file that another was writing](bugs/rule-fails-beside-a-growing-namesake.md)
- [A Snakemake rule saw its own `threads` as `workflow.cores`](bugs/rule-sees-its-threads-as-the-workflows-cores.md)
- [A Snakemake rule saw part of a pattern, or of its output folder](bugs/rule-sees-part-of-a-pattern.md)
- [A Snakemake rule that appended to an undeclared file failed](bugs/rules-append-to-one-file.md)
- [A Snakemake rule uploaded folders that it never read](bugs/rules-ship-folders-that-they-never-read.md)
- [A solver that gave up with `STOP` succeeded](bugs/stop-before-finalize-succeeds.md)
- [A sound job was taken for set back](bugs/sound-job-is-taken-for-set-back.md)
- [A spawn whose argument could not be encoded kept a channel open](bugs/refused-value-keeps-a-channel-open.md)
- [A spawned child ran something other than its function](bugs/child-runs-other-code.md)
- [A stale link stayed, with status 0](bugs/stale-link-stays-with-status-0.md)
- [A static program hung as it ran a command or loaded a library](bugs/static-program-hangs-on-a-late-library.md)
- [A static program was told of a signal stack that it had not](bugs/static-program-is-told-of-a-signal-stack.md)
- [A static program's threads failed their job by passing `vm.max_map_count` together](bugs/static-threads-outgrow-their-worker.md)
- [A steward kept up a node that could not reach the leader](bugs/cell-node-cut-from-the-leader-swallows-jobs.md)
- [A stopped `run` left the copy of its standard input](bugs/stopped-run-leaves-its-copy.md)
- [A stopping node counted on one that had just died](bugs/stop-just-after-a-death-saves-nothing.md)
- [A store that stalled under a mapping held up a move](bugs/stalled-mapping-holds-up-a-move.md)
- [A store that was down held up others](bugs/down-store-held-up-others.md)
- [A store through a mapping left the file's time](bugs/mapped-store-leaves-the-files-time.md)
- [A store's replies were trusted](bugs/stores-replies-were-trusted.md)
- [A storm of moves deadlocked a node](bugs/storm-of-moves-deadlocks.md)
- [A stream of short jobs stopped a large cluster's API](bugs/short-jobs-stop-the-leader.md)
- [A strided MPI type took more memory than its data](bugs/strided-type-outgrows-its-data.md)
- [A submission from before an outage ran again](bugs/submission-from-before-an-outage-runs-again.md)
- [A supervisor with old flags blocked a rebuild](bugs/supervisor-with-old-flags-blocks-a-rebuild.md)
- [A suspended rank's output stayed hidden, or was given up](bugs/suspended-ranks-output-stays-hidden.md)
- [A suspension hides the loss of a wide rank's output (open)](bugs/suspension-hides-the-loss-of-a-wide-ranks-output.md)
- [A tagged enum had a large message read hundreds of times](bugs/message-is-read-hundreds-of-times.md)
- [A task that was run again left its old result beside the new](bugs/rerun-leaves-its-old-result.md)
- [A task that was run again replaced another's result](bugs/rerun-replaces-another-tasks-result.md)
- [A task's empty folder raced with another's file](bugs/empty-folder-races-with-a-tasks-file.md)
- [A tenant could use files that it had not uploaded](bugs/uploads-are-shared.md)
- [A tenant that moved its threads could hold any amount of mail](bugs/moved-mail-escapes-quota.md)
- [A tenant that wrote on the shared page made its worker panic](bugs/filled-page-panics-a-worker.md)
- [A tenant's neighbour paid for its checkpoints](bugs/neighbour-pays-for-checkpoints.md)
- [A tenant's waiting submissions kept it from cancelling a job](bugs/waiting-submissions-hold-up-a-cancel.md)
- [A test killed its own S3 server](bugs/test-kills-its-s3-server.md)
- [A thread kept moving among equally crowded nodes](bugs/thread-tours-crowded-nodes.md)
- [A thread landed on a node after `drain` had returned](bugs/thread-lands-on-a-drained-node.md)
- [A thread of 16 MiB wrote a checkpoint of 600 MiB](bugs/checkpoint-past-memory.md)
- [A thread on disk took the room that was made for a move](bugs/waiting-thread-takes-a-detours-room.md)
- [A thread that could not be restored cost the others their files](bugs/broken-thread-costs-another-its-files.md)
- [A thread that outgrew every node that could be dialled waited](bugs/thread-outgrows-the-dialled-nodes.md)
- [A thread that was moved into a full worker went back to its checkpoint](bugs/drain-moves-into-a-full-worker.md)
- [A thread that was moved without a pause hardly ran](bugs/thread-is-moved-without-a-pause.md)
- [A thread that was stolen back landed without its pages](bugs/stolen-back-without-pages.md)
- [A thread that wrote to many places passed the limit on storage](bugs/changed-chunks-pass-the-limit.md)
- [A thread whose offer was never answered took no more checkpoints](bugs/offer-is-never-answered.md)
- [A thread's CPU clock counted other tenants' time](bugs/cpu-clock-counts-other-tenants-time.md)
- [A throttled listing never ended](bugs/throttled-listing-never-ends.md)
- [A throttled page held up other listings](bugs/throttled-page-holds-up-other-listings.md)
- [A timer gave up a living thread's last lines](bugs/timer-gives-up-a-living-threads-lines.md)
- [A touched marker was not published](bugs/touched-marker-is-not-published.md)
- [A typed path named another input, and a walk found inputs twice](bugs/typed-path-names-another-input.md)
- [A URL hid a named input](bugs/url-hides-a-named-input.md)
- [A value moved to a namesake, or was excused by one](bugs/value-moves-to-a-namesake.md)
- [A variable that was given twice had its earlier value](bugs/variable-given-twice.md)
- [A vast mapping of zeros killed the worker at a warm move](bugs/large-reservation-kills-the-worker.md)
- [A voided delivery of 7a560f1 had a file that was not yet stored](bugs/voided-delivery-has-an-unstored-file.md)
- [A voided delivery of 7a560f1 had lost a file's name](bugs/voided-delivery-has-lost-a-name.md)
- [A waiting `read` took another file's bytes](bugs/waiting-read-takes-another-files-bytes.md)
- [A withdrawn store stayed open to queued jobs](bugs/withdrawn-store-stays-open-to-queued-jobs.md)
- [A woken node wrote in a published file](bugs/woken-node-writes-in-a-published-file.md)
- [A worker could hide all its memory from its node](bugs/worker-hides-its-memory.md)
- [A worker that claimed to have a thread to run, and ran none, starved other tenants](bugs/idle-claim-starves-others.md)
- [A worker that could not start was held against its job](bugs/worker-that-cannot-start.md)
- [A worker that was killed for memory sent and saved zeros](bugs/reaped-worker-sends-zeros.md)
- [A worker that was slow to answer held up other tenants' restores and moves](bugs/stalled-worker-holds-up-others.md)
- [A worker was killed for the page tables of its mapped inputs](bugs/vast-inputs-kill-their-worker.md)
- [A workflow with a `workdir` lacked its config](bugs/workflow-with-a-workdir-lacks-its-config.md)
- [A writable file in a read-only folder was never fetched](bugs/writable-file-in-a-read-only-folder-is-never-fetched.md)
- [Adding a node made a small tenant's spawns fail](bugs/added-node-refuses-spawns.md)
- [After a change of leader, a node whose clock was in doubt held up every job's success](bugs/doubted-clock-holds-up-success.md)
- [After a change of leader, one lost thread held back all of its tenant's quota](bugs/new-leader-holds-back-a-quota.md)
- [After a crash in a job's end, its files were older than its last lines](bugs/files-older-than-the-last-line.md)
- [After a crash, joined children counted against the quota](bugs/joined-child-takes-quota.md)
- [After a failover, a node skipped its drain on SIGTERM](bugs/sigterm-skips-its-drain-after-a-failover.md)
- [After a join, the values of early descendants were missed](bugs/first-of-many-grandchildren-is-missed.md)
- [After a power loss, one wrong clock cut sleeps short and stayed in the threads](bugs/wrong-clock-after-a-power-loss.md)
- [After a preemption, two receiving pthreads held their sender back](bugs/two-receivers-hold-a-sender-back.md)
- [After a restore, the scrub of volumes stopped for good](bugs/restore-stops-the-scrub.md)
- [After an upgrade, a mapped file counted twice](bugs/upgrade-refuses-a-write-after-a-mapping.md)
- [After an upgrade, a queued job saw empty folders](bugs/upgrade-shows-a-queued-job-empty-folders.md)
- [After an upgrade, chunks on their way to the disks counted twice](bugs/upgrade-refuses-a-second-file.md)
- [After one crash, replays reserved their peaks all at once](bugs/replays-reserve-their-peaks.md)
- [After two old disks a job succeeded with a wrong sum](bugs/two-old-disks-give-a-wrong-sum.md)
- [An absent node failed a job whose ranks had all returned 0](bugs/absent-node-fails-a-finished-job.md)
- [An absolute link in an input folder became a relative one](bugs/absolute-link-in-an-input-turns-relative.md)
- [An allocation was refused while the move that made room for it was under way](bugs/slow-move-fails-an-allocation.md)
- [An append brought back a rotated file](bugs/append-brings-back-a-rotated-file.md)
- [An append to a remote input lost another job's line](bugs/append-to-a-remote-input-loses-anothers-line.md)
- [An array of tasks that wait was starved](bugs/array-of-tasks-that-wait-is-starved.md)
- [An array that spanned the upgrade gave its dot files two kinds of name](bugs/upgrade-renames-half-an-arrays-dot-files.md)
- [An array that spanned the upgrade hid a result that was named like a task's](bugs/upgrade-hides-a-result-named-like-a-tasks.md)
- [An array that spanned the upgrade hid another task's result](bugs/upgrade-hides-another-tasks-result.md)
- [An array whose tasks had all succeeded showed as cancelled](bugs/array-whose-tasks-all-succeeded-is-cancelled.md)
- [An array's arguments filled the leader's memory](bugs/tasks-arguments-fill-the-leaders-memory.md)
- [An array's tasks refused one another memory](bugs/refused-tasks-drain-the-whole-array.md)
- [An empty member stretched an MPI datatype](bugs/empty-member-stretches-a-type.md)
- [An empty message was received twice](bugs/empty-message-is-received-twice.md)
- [An ended job's checkpoint kept another job's input off the disk](bugs/freed-slots-keep-other-jobs-waiting.md)
- [An ended job's scratch file refused the next job's writes](bugs/ended-jobs-scratch-file-refuses-the-next.md)
- [An ended job's unfinished lines were joined](bugs/unfinished-lines-are-joined.md)
- [An endless array starved a job that waited for quota](bugs/endless-array-starves-a-job-that-waits-for-quota.md)
- [An etcd member that could not run locked out a healthy one](bugs/learner-that-cannot-run-keeps-its-place.md)
- [An etcd member that was sent a full file never finished joining](bugs/member-is-sent-a-full-copy.md)
- [An etcd member went on voting after its folder was deleted](bugs/health-overlooks-a-deleted-etcd-folder.md)
- [An exited sender's mail neither made way nor got room](bugs/ended-senders-mail-never-gets-room.md)
- [An honest worker was killed for time that its own node had taken from it](bugs/throttled-worker-is-killed.md)
- [An input came back after the file that replaced it was removed](bugs/replaced-input-comes-back.md)
- [An input folder that a job removes keeps its files](bugs/rule-cannot-clear-its-old-parts.md)
- [An input that was rewritten within a second kept its version](bugs/input-rewritten-within-a-second-goes-unnoticed.md)
- [An input that was written over lost its mode](bugs/overwritten-input-loses-its-mode.md)
- [An input's base name is in a result's way](bugs/base-name-is-in-a-results-way.md)
- [An input's empty folder did not exist for the job](bugs/empty-input-folder.md)
- [An input's name forged a line in a node's log](bugs/file-name-forges-a-line-in-a-nodes-log.md)
- [An interrupted `run` left its job running](bugs/interrupts-leave-the-job-running.md)
- [An MPI wait for ranks that had ended hung, unless it named one](bugs/mpi-waits-for-ended-ranks.md)
- [An object's key emptied its folder's](bugs/url-inside-a-folders-url-empties-it.md)
- [An old crash of a receiver that polls slowly made an allocation hang](bugs/old-crash-hangs-an-allocation.md)
- [An old static program had no clock](bugs/old-static-program-has-no-clock.md)
- [An older array's clashing names, after an upgrade (open)](bugs/old-arrays-names-after-an-upgrade.md)
- [An older cluster ignored a job's options](bugs/older-cluster-drops-a-jobs-options.md)
- [An outage inside a 200 passed for a refusal](bugs/outage-inside-a-200-passes-for-a-refusal.md)
- [An outage was owed to one tenant](bugs/an-outage-is-owed-to-one-tenant.md)
- [An rpath in a response file made a program that crashed before `main`](bugs/rpath-in-a-response-file-crashes-the-program.md)
- [An upgrade renamed half of an array's dot files](bugs/upgrade-renames-half-an-arrays-files.md)
- [An upload in parts passed for an old input](bugs/upload-in-parts-passes-for-an-old-input.md)
- [An upload that was tried again was charged for each try, and that failed its tenant's other job](bugs/retried-upload-kills-a-job.md)
- [Another job's dead pages pinned a job to a node that could not hold its input](bugs/dead-pages-pin-a-job-to-a-full-node.md)
- [Another tenant's replay could keep a request for memory waiting for ever](bugs/replay-holds-up-other-tenants.md)
- [Arrays lost results through mounts that looked unrelated](bugs/unlike-mounts-of-a-folder-race-for-a-name.md)
- [Blank flags for a target hid a project's own, and `--config` hid Tidewater's](bugs/blank-flags-hide-the-projects.md)
- [Cancelled arrays failed a running job's write](bugs/cancelled-arrays-fail-a-running-jobs-write.md)
- [Changes to a shared input in the working folder are dropped (open)](bugs/removal-of-a-shared-input-is-dropped.md)
- [`checkpoint()` never returned if a coupled rank exited at once](bugs/rank-exits-at-birth.md)
- [Checkpoints stretched a time limit](bugs/checkpoints-stretch-a-time-limit.md)
- [Children that had exited kept their places](bugs/exited-children-keep-their-places.md)
- [Children that were never granted passed the allowance for exited threads](bugs/ungranted-children-pass-the-allowance.md)
- [Children's output tore a line of a job's only rank](bugs/children-tear-a-lone-ranks-line.md)
- [Common linker options made a program crash before `main`](bugs/linker-options-break-the-program.md)
- [`cp data/in .` was refused](bugs/copy-of-an-input-is-the-same-file.md)
- [Ctrl-C on `run | tee log` lost the job's files](bugs/closed-pipe-loses-files.md)
- [Dead pages filled the disks, and no checkpoint could be taken again](bugs/dead-pages-stop-checkpoints.md)
- [Deep output folders stopped the leader](bugs/deep-output-folders-stop-the-leader.md)
- [A deep working folder held up `run`](bugs/deep-working-folder-holds-up-run.md)
- [Delivered files gave orders to git and to the shell](bugs/delivered-files-gave-orders.md)
- [`drain` and `move` hung on a rank that had finished](bugs/drain-hangs-on-a-finished-rank.md)
- [`drain` returned while the node still had a thread's pages](bugs/drain-returns-early.md)
- [`drain` succeeded after an `undrain`, or undid it](bugs/drain-outlasts-an-undrain.md)
- [`drain` trusted a rotten copy of a suspended thread](bugs/drain-trusts-a-rotten-checkpoint.md)
- [`drain` waited without a word](bugs/drain-waits-in-silence.md)
- [`drain`, `health` and `forget` each let the last good copy go](bugs/last-copies-were-let-go.md)
- [Each move began a sleep again once clocks were set back](bugs/moves-restart-a-sleep-once-clocks-are-set-back.md)
- [Each `stat` hashed a mapped file](bugs/each-stat-hashes-a-mapped-file.md)
- [Empty files passed the quota of memory](bugs/names-are-never-charged.md)
- [Ended jobs and unused uploads were kept for ever if the leader changed often](bugs/short-terms-never-expire-anything.md)
- [Ended jobs slowed every submission, and the list of tenants](bugs/history-slows-the-leader.md)
- [Ended jobs' caches filled the nodes' disks](bugs/ended-jobs-caches-fill-the-nodes-disks.md)
- [Ending turns after many calls broke programs whose pthreads receive mail](bugs/cut-turns-and-mail.md)
- [Every port on which a thread had sent to itself stayed in its mailbox](bugs/own-ports-leak.md)
- [Exited threads' mail kept out another tenant's job](bugs/exited-mail-keeps-out-an-owner.md)
- [`fetch` followed links out of its folder, and printed a job's names raw](bugs/fetch-follows-links.md)
- [`fetch` left out harmless links](bugs/harmless-links-are-dropped.md)
- [`fetch` never ended on a link that cuts long connections](bugs/fetch-never-ends-if-connections-are-cut.md)
- [`fetch` of lost output hung if the files had been listed before](bugs/fetch-waits-for-lost-output.md)
- [`fetch` succeeded with a file of zeros on a full network disk](bugs/fetch-overlooks-a-late-write-error.md)
- [Fetches threw out one another's listings](bugs/fetches-evict-each-others-listings.md)
- [Fetching a task undid later changes](bugs/fetch-of-a-task-undoes-later-changes.md)
- [Files lost their modes, and dot files their names](bugs/modes-and-dot-files.md)
- [Filled gaps overflowed a cache that had held all that a program used](bugs/filled-gaps-crowd-the-cache.md)
- [Five calls gave other answers than on Linux, and said nothing](bugs/silently-other-answers.md)
- [Flags in an included cargo configuration hid Tidewater's](bugs/included-cargo-config-hides-flags.md)
- [`flock` excluded nothing](bugs/flock-excluded-nothing.md)
- [`forget` and `fetch` trusted an older copy of a checkpoint](bugs/forget-trusts-an-older-copy.md)
- [`forget` took the last copy of a checkpoint when the other holder had none](bugs/forget-trusts-a-missing-copy.md)
- [`forget` took the last copy of a running thread's checkpoint](bugs/forget-takes-a-living-threads-last-copy.md)
- [`forget` took the last copy of an exited thread's mail](bugs/forget-takes-the-last-mail.md)
- [`forget` took the last sound copy of a checkpoint when the other was corrupt](bugs/forget-takes-the-last-sound-copy.md)
- [`forget` trusts a disk that was rolled back to just after its last heartbeat](bugs/forget-trusts-a-disk-from-the-last-heartbeat.md)
- [`git stash` in a subfolder was applied by half](bugs/git-stash-in-a-subfolder-is-applied-by-half.md)
- [`health --wait --rack` gave up while all nodes restarted](bugs/health-wait-gives-up-in-a-mass-restart.md)
- [`health` counted volumes that had been deleted](bugs/health-overlooks-deleted-volumes.md)
- [`health` said that a machine might be lost while a holder's disk was dead](bugs/health-overlooks-a-dead-disk.md)
- [`health` trusts a copy that has just rotted](bugs/health-trusts-a-rotten-checkpoint.md)
- [In two cases the planner makes no room that it could make](bugs/planner-makes-no-room.md)
- [Jobs computed from a damaged copy of an input](bugs/cached-input-rots.md)
- [Jobs that ended together slowed their own release](bugs/finished-jobs-slow-their-release.md)
- [Jobs that wrote at once passed their tenant's limit on storage](bugs/output-passes-storage.md)
- [Large coupled ranks never went back to a node](bugs/coupled-job-never-returns-to-a-node.md)
- [Lengthening a result passes the limit on storage](bugs/lengthened-result-passes-the-limit.md)
- [Light tenants were held back beside a tenant that did not use its share](bugs/ceilings-starve-light-tenants.md)
- [Lines that ranks printed were torn](bugs/printed-lines-are-torn.md)
- [Links, empty folders and times were not delivered](bugs/links-folders-and-times-are-dropped.md)
- [Locking a robust mutex whose owner had ended hung](bugs/robust-mutex-hangs.md)
- [`logs` and the dashboard showed lines that no rank had printed](bugs/unfinished-lines-were-joined.md)
- [`logs` followed a running job though it was not asked to](bugs/logs-of-a-running-job-never-returns.md)
- [`logs` never got past a job's large files](bugs/logs-never-pass-big-files.md)
- [Long URLs passed the limit on the catalog](bugs/long-urls-pass-the-catalog-limit.md)
- [Lost output ended a whole running array](bugs/lost-output-ends-a-running-array.md)
- [Mail and a heap used the same reserve](bugs/mail-overdraws-a-reserve.md)
- [Mail that had been received made an allocation fail](bugs/received-mail-takes-the-quota.md)
- [Mail that passed the quota hung its job in silence](bugs/mail-past-quota.md)
- [Many runs with flowing pipes failed with EPERM](bugs/many-piped-runs-fail.md)
- [Many slow disks never take a new thread's log (open)](bugs/many-slow-disks-never-take-a-new-thread.md)
- [Many small jobs kept another tenant out](bugs/small-jobs-keep-an-owner-out.md)
- [Mirrors and withheld folders broke links](bugs/mirrors-and-withheld-folders-broke-links.md)
- [`move` of a queued job claimed success](bugs/move-of-a-queued-job-claims-success.md)
- [Moves that no leader could record kept stopping nodes from saving](bugs/doomed-leaders-moves-save-nothing.md)
- [MPI programs that count on buffering hung beside a poll, or stood still for minutes](bugs/mpi-sends-that-need-buffering.md)
- [`MPI_Ssend` to another executable hung](bugs/ssend-to-another-executable.md)
- [`MPI_Waitsome` never completed a receive beside a send](bugs/waitsome-starves-receives.md)
- [`mprotect` of a static program's data was ignored](bugs/mprotect-of-static-data-is-ignored.md)
- [No room was made on a node for unborn threads](bugs/owner-that-reserves-waits-behind-a-borrower.md)
- [No room was made on the only node that could hold a growing thread](bugs/no-room-is-made-on-a-larger-node.md)
- [Nodes that died during moves failed a job, as if its worker had crashed](bugs/broken-moves-fail-a-job.md)
- [Nodes that had not joined failed a running job](bugs/swapped-folders-fail-a-running-job.md)
- [Nodes that were all stopped at once saved nothing](bugs/whole-fleet-stops-and-saves-nothing.md)
- [Nodes that were stopped in turn, or with no leader, saved nothing](bugs/nodes-stopped-in-turn-save-nothing.md)
- [Nodes with and without extended attributes missed each other's marks](bugs/mixed-nfs-versions-lose-results.md)
- [Nodes with other uids could not publish in a new folder](bugs/other-uids-cannot-publish-in-a-new-folder.md)
- [Of jobs that waited for one another's quota, one was refused](bugs/jobs-wait-for-one-anothers-quota.md)
- [Of two queued jobs that lacked quota for their mail, one failed](bugs/queued-jobs-mail-deadlock-fails-one.md)
- [On a full disk the reserve can be too small for an etcd member to join again](bugs/reserve-is-too-small-for-etcd.md)
- [On a node without userfaultfd, a job computed from a damaged input and succeeded](bugs/input-rots-without-userfaultfd.md)
- [On machines that differ, glibc's loader overran small stacks](bugs/unlike-machines-overrun-small-stacks.md)
- [On NFS, a renamed folder was still used under its old name](bugs/renamed-folder-keeps-its-old-name.md)
- [Once etcd had reached its quota, the cluster was down for good](bugs/etcd-quota.md)
- [One awkward name kept all later files from being fetched](bugs/one-name-blocks-fetch.md)
- [One busy thread stalled a coupled job of large ranks](bugs/lone-thread-stalls-a-coupled-job.md)
- [One failed checkpoint and a crash cost a cancelled job its files](bugs/retried-checkpoint-costs-a-cancel-its-files.md)
- [One false file size exhausted every controller in turn](bugs/false-file-size-kills-every-leader.md)
- [One false want of room for mail made every node look full](bugs/false-want-fills-the-cluster.md)
- [One file that the leader's disk could not read hung `logs` and jobs](bugs/leader-has-a-bad-sector.md)
- [One flipped bit in one etcd member lost confirmed writes, or the whole catalog](bugs/rot-in-one-etcd-member.md)
- [One full disk hung a reader](bugs/one-full-disk-hangs-a-reader.md)
- [One input object hid others](bugs/object-hides-the-folder-of-its-name.md)
- [One job waited for another's quota, and that one for its room](bugs/quota-wait-and-room-wait-deadlock.md)
- [One job's cache of a file had another refused memory](bugs/cache-takes-another-jobs-memory.md)
- [One job's output filled the disk, and the whole cluster froze](bugs/output-fills-the-catalogs-disk.md)
- [One large task kept the rest of its array from starting](bugs/outlier-stops-its-array.md)
- [One large write to standard output was cut short](bugs/large-write-cut-short.md)
- [One node that nobody could dial hung every job, and `health` was content](bugs/node-that-nobody-can-dial.md)
- [One node's key could read or destroy any checkpoint](bugs/node-key-destroys-checkpoints.md)
- [One node's key could speak as any node](bugs/node-key-poses-as-another.md)
- [One node's refused read failed a job](bugs/next-job-cannot-read-a-private-result.md)
- [One node's trouble was taken for the store's](bugs/one-nodes-trouble-taken-for-the-stores.md)
- [One refused node made a taken name look free](bugs/refused-node-replaces-anothers-result.md)
- [One short child a second kept a job off a node](bugs/job-that-spawns-never-grows-back.md)
- [One submission filled the leader's memory](bugs/one-submission-fills-the-leaders-memory.md)
- [One task that passed the storage limit ended its whole array](bugs/one-task-past-the-storage-limit-ends-its-array.md)
- [One throttled prefix held up the whole bucket](bugs/throttled-prefix-stops-the-whole-bucket.md)
- [One upload under many names filled a node](bugs/checksums-repeat-for-each-name.md)
- [One variable that was not UTF-8 failed every Snakemake rule](bugs/variable-in-latin-1-fails-every-rule.md)
- [OpenMP waited for ever for a checkpoint that it did not need](bugs/openmp-outgrows-the-disks.md)
- [Output that could not be stored held up other tenants'](bugs/unstorable-output-starves-others.md)
- [Output whose sync had failed was later counted as a copy](bugs/failed-sync-is-trusted.md)
- [Pacing left cores idle between checkpoints](bugs/checkpoints-eat-paced-shares.md)
- [`packages_distributions()` was empty](bugs/packages-have-no-distributions.md)
- [Packing, or a crash, drove a healthy job past `vm.max_map_count`](bugs/packing-passes-the-limit-of-mappings.md)
- [Piped input could seek, and two more calls answered otherwise than on Linux](bugs/piped-input-can-seek.md)
- [Plain jobs beyond the quota were accepted while there was no room](bugs/rebooting-nodes-let-jobs-pass-the-quota.md)
- [Plugins passed for absent](bugs/plugins-by-entry-point-pass-for-absent.md)
- [`pthread_cancel` ended the job](bugs/cancelled-pthread-ends-the-job.md)
- [Published files landed under a bare mount point](bugs/published-file-lands-on-a-nodes-disk.md)
- [Published holes filled a shared disk](bugs/published-holes-fill-a-shared-disk.md)
- [Publishing left out empty folders and times](bugs/publishing-drops-empty-folders-and-times.md)
- [Publishing left out links](bugs/publishing-drops-links.md)
- [Python ran other modules than it does natively](bugs/python-ran-other-modules.md)
- [Random sequences of calls differed from Linux](bugs/random-calls-differ.md)
- [`rdtsc` faulted after a resume](bugs/rdtsc-faults-after-a-resume.md)
- [Read errors on one holder let the other's old disk be believed (open)](bugs/read-errors-let-an-old-disk-be-believed.md)
- [Reading a shared folder passed the node's memory](bugs/reading-a-shared-folder-passes-the-nodes-memory.md)
- [Removing a job that had succeeded failed its dependent](bugs/removed-success-fails-its-dependent.md)
- [Repairs of large files trusted a bad sector, or never ended](bugs/repairs-of-volumes-never-end.md)
- [Replays that had each taken half of a node never ended](bugs/replays-give-way-for-ever.md)
- [Replicates drew the same random numbers](bugs/replicates-share-a-seed.md)
- [Replicates that seeded from an address drew the same numbers](bugs/replicates-share-their-addresses.md)
- [Restored logs passed for memory that a worker took unasked](bugs/restored-logs-pass-for-memory-taken-unasked.md)
- [Results that had been accepted still passed a small limit](bugs/accepted-results-pass-a-small-limit.md)
- [Results that had no mark were replaced](bugs/unmarked-results-are-replaced.md)
- [Right MPI programs hung or ran out of memory, because every send was eager](bugs/mpi-sends-are-all-eager.md)
- [Room that moved mail left behind could be filled again, if it had grown with quota](bugs/moved-mail-leaves-paid-room.md)
- [Rot after a power cut left a single machine one write old](bugs/rot-after-a-power-cut-rolls-back.md)
- [Rot on a full disk was never mended](bugs/rot-on-a-full-disk-is-never-mended.md)
- [`run` deleted its private cluster with the only copy of the results](bugs/private-cluster-drops-results.md)
- [`run` executed a fetched file](bugs/later-run-executes-a-fetched-file.md)
- [`run` failed if another client of its tenant was slowly sending the same input](bugs/slow-twin-fails-a-run.md)
- [`run` failed if its streams were non-blocking](bugs/non-blocking-streams-fail-run.md)
- [`run` gave up while the leader read a large input back](bugs/run-gives-up-while-an-input-is-checked.md)
- [`run` reported failure while its job ran](bugs/run-fails-but-job-starts.md)
- [`run` took the program's flags for its own](bugs/programs-flags-are-taken-by-run.md)
- [`run` waited for ever if a member of its private cluster died](bugs/private-cluster-loses-a-member.md)
- [Runs in the background skipped lines of a list](bugs/background-runs-skip-a-lists-lines.md)
- [Runs in the background tore a pipe's lines](bugs/background-runs-tear-a-pipes-lines.md)
- [Saved files were given up on a timer](bugs/files-given-up-on-a-timer.md)
- [Second copies filled one disk while the others had room](bugs/sleepers-copies-fill-one-disk.md)
- [`setrlimit` reported success and did nothing](bugs/raised-stack-limit-is-ignored.md)
- [Seven calls reported success and did something else](bugs/calls-that-did-something-else.md)
- [Several uploads of one file at once failed their tenant's running job](bugs/twin-uploads-kill-a-job.md)
- [Shared mappings had no protection, and private ones went stale](bugs/mappings-differ-from-linuxs.md)
- [Short arguments filled the leader's memory](bugs/short-arguments-fill-the-leaders-memory.md)
- [Short children were put on one node while others had none](bugs/children-are-heaped-up.md)
- [SIGTERM let the last sound copy go](bugs/sigterm-trusts-a-rotten-copy.md)
- [`sigtimedwait` lost its signal to another pthread](bugs/sigwait-loses-to-another-pthread.md)
- [`sigwait` returned at once](bugs/sigwait-does-not-wait.md)
- [Sleepers keep nodes idle while no tenant contends](bugs/sleepers-keep-a-node-idle.md)
- [Sleepers' memory kept a tenant from a node's CPUs](bugs/sleepers-memory-keeps-a-tenant-from-cpus.md)
- [Slow disks under etcd let leases lapse (open)](bugs/slow-etcd-disks-let-leases-lapse.md)
- [Slow MPI polls missed a message](bugs/slow-polls-miss-a-message.md)
- [Small calls differed in silence](bugs/small-calls-differ-in-silence.md)
- [Small results passed the limit together](bugs/small-results-pass-the-limit-together.md)
- [Snakemake rules left other files than in a local run](bugs/rules-differ-from-a-local-run.md)
- [Some calls were refused without the promised notice](bugs/refused-without-a-notice.md)
- [Some checks were skipped, or could not fail](bugs/checks-that-could-not-fail.md)
- [Some MPI calls gave numbers that the standard rules out](bugs/mpi-wrong-counts.md)
- [Spare reservations refused a wide job](bugs/spare-reserves-refuse-a-wide-job.md)
- [Sparse files stopped a restore](bugs/sparse-files-stop-a-restore.md)
- [`srun` behind another command is not found (open)](bugs/srun-behind-a-wrapper-is-not-found-in-bash.md)
- [Starting a job again for an inherited pipe bred four bugs](bugs/second-start-for-a-pipe.md)
- [Stepped ranges that interleave were refused](bugs/stepped-ranges-are-refused-as-overlapping.md)
- [Stopping nodes left in the middle of a checkpoint](bugs/stopping-nodes-abandon-a-checkpoint.md)
- [Stopping nodes made second copies while other files had no first](bugs/stopping-nodes-make-second-copies-first.md)
- [Stores to a shared mapping of a file were lost](bugs/shared-mapping-made-writable.md)
- [Tasks on disk filled idle CPUs](bugs/tasks-on-disk-fill-idle-cpus.md)
- [Tasks that grew by small steps hung](bugs/tasks-that-grow-by-small-steps-hang.md)
- [Tasks that passed a large message hung](bugs/tasks-that-pass-a-large-message-hang.md)
- [Tasks were refused spawns for what other tasks held](bugs/tasks-that-spawn-are-refused.md)
- [Tenants take no turns in memory](bugs/tenants-take-no-turns.md)
- [Tenants that nap were paid for their naps](bugs/naps-are-misread.md)
- [Tenants together could keep the leader busy, and strangers could displace other people's handshakes](bugs/floods-on-the-ports.md)
- [Tenants' data was readable by every user of the machine](bugs/files-readable-by-all.md)
- [The 4,097th shared mapping was out of memory](bugs/lock-4097-is-out-of-memory.md)
- [The advised `--overwrite` does not finish a rename (open)](bugs/advised-overwrite-does-not-finish-a-rename.md)
- [The CPU time of `times` went back after a restore](bugs/cpu-time-goes-back.md)
- [The crash of a third rank made an allocation fail](bugs/third-rank-leaves-mail-in-the-quota.md)
- [The extent of an MPI datatype with misaligned displacements was not padded](bugs/misaligned-types-are-not-padded.md)
- [The file that `--stdin` named was also in the job's folder](bugs/stdin-file-is-in-the-folder.md)
- [The first cancel of a failing job lost its files](bugs/first-cancel-of-a-failing-job-loses-files.md)
- [The fixes of inputs' names and of Python's modules broke seven kinds of job](bugs/first-fixes-of-shipping-broke-jobs.md)
- [The free disk was the memory cap](bugs/free-disk-is-the-memory-cap.md)
- [The judge of shares left out recoveries, and believed charges from any time](bugs/judges-left-time-out.md)
- [The last node but one never finished its drain](bugs/second-last-node-never-finishes-its-drain.md)
- [The last thread of a job waited for ever, with no word](bugs/last-thread-waits-for-anyone.md)
- [The leader committed nothing while it read a stored file back](bugs/reading-back-stalls-the-leader.md)
- [The leader went on serving a rotten upload](bugs/leader-serves-a-rotten-upload.md)
- [The leader's memory crept, because its spare kernel threads never ended](bugs/leader-keeps-spare-threads.md)
- [The leader's own clock judged inputs and dated accounts](bugs/leaders-clock-judges-an-input.md)
- [The logs of a coupled job's ranks took a holder past its memory](bugs/coupled-logs-pass-the-holder.md)
- [The mail of joined children came one message for each round trip](bugs/joined-childrens-mail-crawls.md)
- [The MPI library raised a floating-point exception](bugs/mpi-raises-a-floating-point-exception.md)
- [The owner fell short whenever a small job came or went](bugs/weights-wait-for-a-heartbeat.md)
- [The owner kept falling short all through the spike](bugs/owner-keeps-falling-short.md)
- [The peak of memory differed in a replay](bugs/peak-memory-differs-in-a-replay.md)
- [The queue kept room for the wrong jobs](bugs/later-array-starves-a-running-job.md)
- [The removal of a late-listed file was dropped in silence](bugs/removal-of-a-late-listed-file-is-dropped.md)
- [The Rust SDK changed a value that had a skipped field](bugs/skipped-field-changes-a-value.md)
- [The Rust SDK delivered another value than was sent](bugs/value-arrives-as-another.md)
- [The SDK never freed a channel, or what was left in it](bugs/channels-are-never-freed.md)
- [The standard streams were always readable and writable](bugs/asyncio-takes-stdout-for-closed.md)
- [The starts of many files stayed in memory](bugs/many-files-stay-in-memory.md)
- [The steps to restore a backup never ended](bugs/restore-waits-for-the-nodes.md)
- [The vDSO changed vector registers](bugs/go-counts-from-minus-one.md)
- [Thousands of orders at once cost healthy nodes their leases](bugs/thousands-of-orders-at-once.md)
- [Threads on full nodes never changed places](bugs/full-nodes-never-swap-threads.md)
- [Threads that each sent a lot before they received waited for ever](bugs/senders-wait-for-one-another.md)
- [Threads that had exited filled the cluster](bugs/exited-threads-fill-the-cluster.md)
- [Threads with long logs were never restored](bugs/long-logs-are-never-restored.md)
- [Threads' records can take far more of a disk than their tenant's quota](bugs/records-fill-the-disk.md)
- [Throttling by a bucket's key service failed a job](bugs/throttled-key-service-fails-a-job.md)
- [Throttling under status 400 failed a job](bugs/throttling-with-status-400-fails-a-job.md)
- [`tidewater build` dropped a project's flags, and so built another program](bugs/build-drops-the-projects-flags.md)
- [Time that a busy host takes is not made up (open)](bugs/taken-time-is-not-made-up.md)
- [Two arrays that reached one folder by two mounts lost results](bugs/two-mounts-of-a-folder-race-for-a-name.md)
- [Two arrays that reached one folder by two paths lost results](bugs/two-paths-to-a-folder-race-for-a-name.md)
- [Two campaigns with one seed deleted each other's history](bugs/campaigns-share-a-folder.md)
- [Two input folders with the same base name were merged](bugs/input-folders-are-merged.md)
- [Two OS threads that wait on channels missed the end of a server](bugs/two-askers-miss-a-servers-end.md)
- [Two pthreads that computed starved one that slept](bugs/two-workers-starve-a-ticking-pthread.md)
- [Two read errors condemned a sound checkpoint](bugs/read-errors-condemn-a-checkpoint.md)
- [Two tenants' tasks took one name](bugs/two-tenants-tasks-race-for-a-name.md)
- [Two torn pages cost a node its whole store](bugs/blackout-tears-two-pages.md)
- [Two uploads at once made one leader after another give way](bugs/two-uploads-unseat-every-leader.md)
- [Two workers filled a node within their allowances](bugs/two-allowances-fill-a-node.md)
- [Under a `ulimit -f`, a job with many tiny inputs waited for ever](bugs/inputs-pass-ulimit.md)
- [Under steady faults a job kept none of its work](bugs/steady-faults-stop-a-job.md)
- [Unread listings filled the leader's memory](bugs/unread-listings-fill-the-leaders-memory.md)
- [Unread short chunks filled a node](bugs/short-chunks-keep-long-buffers.md)
- [Views, holes, link counts, `statfs` and limits on CPU time differed from Linux's](bugs/views-holes-and-limits-differ.md)
- [Wall clocks ended sleeps and fired alarms](bugs/wall-clocks-end-sleeps.md)
- [What a lie from a worker does to other tenants](bugs/what-a-worker-can-lie-about.md)
- [What a restore costs a tenant is not made good (open)](bugs/held-up-restore-costs-a-share.md)
- [What was piped into a job was one more file in its folder](bugs/piped-input-is-a-file.md)
- [While one thread waits for a node, ended jobs use up their tenant's quota](bugs/ended-jobs-use-up-a-quota.md)
- [Wild pointers and huge frames did not fault](bugs/wild-pointers-do-not-fault.md)
- [With `--cpus`, a crash failed a job that fitted its storage limit](bugs/crash-counts-void-output-against-the-quota.md)
- [With `--cpus`, a program that had crashed ran on, and could succeed](bugs/fault-is-overtaken-by-a-later-exit.md)
- [With `--cpus`, one write was made twice](bugs/redirected-write-is-made-twice.md)
- [With huge pages, `realloc` after a warm move zeroed the buffer](bugs/huge-pages-zero-a-buffer.md)
- [Without userfaultfd, a mapped input that was read backwards in strides was never cached](bugs/columns-crawl.md)
- [Without userfaultfd, a small tenant's programs took whole nodes](bugs/programs-pass-the-quota.md)
- [Workers that their own node had stopped were killed for it](bugs/honest-workers-are-killed.md)
- [Workers' own memory was outside every quota](bugs/workers-outside-the-quota.md)

## Designs that were built and retired

The code of each is in the history. Other rejected options fell on paper, or were tried and never committed,
and their entries say so.

| design | why it lost | built in | retired in |
|---|---|---|---|
| Piggybacked logging, and payloads at the receiver's holders | [Each has a ruinous case](logging.md) | `849b31e` | `e863f2d` |
| Weights from one multiplier for each tenant | [They swing where targets cannot be met](fair-share.md#finding-the-weights) | `afd0e4a` | `9a9d673` |
| Two debts for each tenant, and two rules for ceilings | [The books paid the wrong tenant](fair-share.md#exact-books) | `48a3e2e` | `218e26e` |
| A planner of ten rules | [It missed P4 on 260 of 300 random loads](one-planner.md) | `c28b9be` | `5ce090a` |
| Six rules with dead bands | [They undid one another, and packed no heavy borrower](one-objective.md) | see [the entry](placement-by-rule.md); last in `16955706` | 0.4.0 |
| A cgroup for each tenant | [The arbiter has replaced it](arbiter-by-default.md) | see [the entry](kernel-shares.md); last in `16955706` | 0.4.0 |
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
