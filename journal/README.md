# The journal

One file for each decision: the problem, what was tried with its numbers, what was chosen, and the wrong guesses.
Most figures were taken on a shared and busy machine, and say so. [docs/RESULTS.md](../docs/RESULTS.md) has the rest, and
[the glossary](../docs/GLOSSARY.md) has the words.

## Threads

| entry | what was decided |
|---|---|
| [The thread model](thread-model.md) | Each thread is a private instance of a whole static executable, so any program can be moved at any instruction. |
| [Addresses](address-scheme.md) | Each job has the whole address space, and a thread asks the directory for more of it as it grows. |
| [Isolation](isolation.md) | A node believes the kernel's accounting, and never what a worker says of itself. |
| [A node's memory](node-memory.md) | What a node declares covers its own overhead, and records are passed on in parts, so that mail is never in memory twice. |
| [MPI](mpi.md) | Sends are eager, on one stream for each pair of ranks, so that most receives need no log. |

## The promises

| entry | what was decided |
|---|---|
| [Ownership](ownership.md) | A move's intent is recorded before the pause and its commit after, so no frozen thread waits for consensus. |
| [Holders](holders.md) | Checkpoints lie on two nodes that do not change when the thread moves. One that has restarted is not believed alone. |
| [The checkpoint store](checkpoint-store.md) | Pages go by direct I/O into one copy-on-write file, and logs into a small journal. |
| [Mail](mail.md) | Reliability is end to end, between mailboxes that move and roll back with their threads. |
| [Logging](logging.md) | Logging is synchronous and messages stay with their senders. Two faster designs were built, and lost. |
| [Recovering a job as a whole](job-recovery.md) | A small MPI job keeps no messages and waits for no log, and all its ranks roll back together. |
| [The targets for coupled jobs](coupled-targets.md) | What was tried for each target beside Open MPI, and what still holds some back. |
| [The direct path](direct-path.md) | Workers of one job that talk much get a connection of their own. Long collectives, and a coupled job's moves and checkpoints, were changed with it. |
| [Recovery](recovery.md) | A restored thread does not repeat a long sleep, and starts only where all that it will need fits. |
| [Clocks and absent machines](clocks-and-absence.md) | No one wall clock sets the time, a thread names the machine that it waits for, and a leader that few nodes reach gives way. |
| [Ending early](ending-early.md) | A job that fails or is cancelled stops its threads and collects their files. A join returns once the exit is recorded. |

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
| [Scale](scale.md) | What broke on the way to 1,000 nodes, in order, and how each was mended. |
| [Separate machines](fleet.md) | What 16 and 100 VMs showed that one machine had not, and a checkpoint carried from Intel to AMD. |
| [Cells](cells.md) | Other controllers renew the leases of a large cluster, under warrants from the leader. |

## The spike

| entry | what was decided |
|---|---|
| [Its workload](spike-workload.md) | How a job of 1,900 threads has its answer checked without being run twice. |
| [The baseline](baseline.md) | The first version that ran it, which is commit `dee073c`, and what it measured. |
| [One planner](one-planner.md) | One account for each tenant, one objective and one search replace the rules of the next four entries. It still misses P4 on some loads. |
| [Planning for what lasts](steady-planning.md) | Moves follow a job's usual demand and pay for their CPU, and weights keep shares on the nodes that are still serving. |
| [Its earlier figures](one-planner-figures.md) | What the planner measured before it was steadied. |
| [Reservations](reservations.md) | Serving some tenants first kept P4 no more often than weights do. It lists why P4 is still missed. |
| [Lending the gaps](lending-gaps.md) | What a bursty tenant leaves goes to borrowers in the kernel's idle class, and nobody spins beside them. |
| [Short children](short-children.md) | A parent hears of a short child's exit at once, and the exit is recorded later. |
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
| [A message's path](message-path.md) | Where a round trip's time goes, and how the memory that mail takes is bounded. |
| [Sharing cores](cores.md) | How waking threads get ahead of hungry ones, and where useful work is lost. |
| [Short waits](short-waits.md) | A thread that is due a whole CPU keeps its core between short steps. Pinning and `nice` lost. |
| [The peers](peers.md) | Tidewater beside Open MPI, Ray and Slurm's preemption, with where it loses. |

## Checks

| entry | what was decided |
|---|---|
| [The judge](the-judge.md) | Shares are judged against measured capacity and demand, on scenarios that are drawn from a seed. |
| [Faults](faults.md) | Real processes are attacked, and judged from outside. What that found. |
| [Faults at scale](faults-at-scale.md) | A few witnesses are moved into each fault's way; and the storm of moves was not the faults'. |
| [The audits](audit.md) | What independent auditors found, by testing the promises from outside. |
| [Tests that fail now and then](flaky-tests.md) | What running the suite over and over, on overloaded machines, found. |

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
