# Recovering a job as a whole

A small MPI job now sends without waiting for its log, and keeps a message only until it is acknowledged. When a rank is lost,
all ranks return to one job-wide checkpoint and replay to one agreed point. Other jobs recover thread by thread, as before.

## The problem

Microseconds for each step or round trip, with a node for each rank on one machine, and a checkpoint every 2 s. One run each.
The solver has four ranks of 4 MiB, and its steps are short, which makes the differences large.

| | Open MPI over TCP | thread by thread (c28b9be) | as a whole, still through the nodes |
|---|---|---|---|
| solver, halos of 8 KiB | 860 | 1,282 | 1,099 |
| and it reads the clock | 793 | 2,410 | 1,131 |
| and halos of 512 KiB | 1,022 | 9,300 | 2,393 |
| round trip of 1 MiB | 428 | 11,248 | 3,517 |
| all-to-all of 1 MiB | 1,293 | 38,153 | 9,033 |

A clock read made the next send wait for two disks. Kept mail forced a checkpoint every few megabytes, and each checkpoint held that mail.
What is left in the last column is the way through the nodes, which [the direct path](direct-path.md) removes.

## The design

[ARCHITECTURE.md](../docs/ARCHITECTURE.md#jobs-that-recover-as-a-whole) describes it. These were the choices, all made on paper.

**Checkpoints are not synchronised.** In Chandy and Lamport's algorithm a rank is captured before it takes a message from one that has
been. Here a capture is the node's work and may wait for a disk, so the job would stand still from the first capture to the last. But ranks
are deterministic given their logs, and receivers already drop repeats by number. So a receiver's checkpoint may be *ahead* of its
sender's, provided that the logs are safe up to a consistent point after both. Only messages in flight need care. An ack says which cut its sender has been
captured for, and a rank that has not saved that cut keeps what it sends from then on. There are no markers.

**The directory coordinates.** It already has durable, batched state that every owner is shown, and a rollback must be decided there anyway. All state
is in the ranks' entries, so a new leader needs nothing more. Each report looks at every rank, which is why a job has at most 256.

**Holders keep two checkpoints.** Two chains used in turn would have doubled every delta and broken warm moves. Instead a save names the checkpoint
to keep, and the store holds it under a second key, sharing its pages. Saves, moves and dirty tracking did not change. The directory knows the exact checkpoint and log length to
restore, so any holder that has them is believed, even after a restart.

**No barrier before a restore.** The plan was to restore no rank until all had stopped. P1 needs only that each rank's own old copy has, which its epoch ensures, and the
incarnation in each packet keeps the two histories apart.

**Ranks never retire, and cannot spawn.** An exited rank stays as a mailbox until its job ends, since a rollback may revive it. Children are no part of a cut, so a job
that may spawn begins with the other kind of recovery, and [goes back to it](#choosing-while-the-job-runs) before it does. A program that links `tw_spawn` has an ELF note that says so.

## What the simulator found

It runs the shipped coordinator, agent and mailboxes. Both of these were mended, and 300,000 seeds then passed.

- **A copy can vanish without the directory hearing of it.** If a worker dies while a move is being called off, the owner just restores the thread. That was right for one thread, and here
  it replayed a rank without rolling its job back. Such an owner now reports the loss first.
- **A late request to go back to the kept checkpoint** reached a holder after the restored rank had saved there, and undid a cut that was then committed: 42 of 60,000 seeds.
  A holder now goes back only from an earlier lineage.

It catches seven planted bugs, among them a holder that drops the committed checkpoint during a cut, a moving rank that escapes a rollback, a replay past the stable round, and output that is shown too soon.
`cargo xtask faults --coupled` runs the real campaign on such jobs.

## Both kinds of recovery, on both kinds of job

Seconds for four ranks on four nodes, with a checkpoint every 2 s, and then with one worker killed after 3 s. Two runs each, on idle VMs of 8 cores,
by `cargo xtask bench micro-coupled-crash`. A VM's speed wanders by a tenth or more.

| | thread by thread | with a crash | as a whole | with a crash |
|---|---|---|---|---|
| solver, halos of 512 KiB | 15.4, 12.5 | 14.2, 12.6 | 6.9, 6.8 | 8.3, 8.7 |
| `seismic` | 11.4, 12.1 | 10.3, 12.0 | 10.2, 12.7 | 12.9, **23.9** |
| the aligner, whose ranks hardly talk | 9.3, 9.0 | 9.2, 10.8 | 7.4, 10.1 | 7.3, 10.4 |

Recovering as a whole halves the time of a job that sends much, and a crash then costs it about 2 s of lost work. For the other two jobs the kinds are within the noise.

An earlier run took 14.6 and 19.1 s for the two solvers' crashes. The lost rank had been restored on its holder, which already had a rank, and the job
then ran at half speed until the planner moved one. A rank whose node still lives is now restored there, though one whose node has died still doubles up. The run of 23.9 s looks like the same fault, but was not watched, and is unexplained.

## What it costs

- Healthy ranks lose up to one checkpoint period. A cut is written in the background unless something waits for it.
- Output waits for a whole cut after a rollback, and when a rank's holders change. That is seconds for large heaps.
- A holder keeps up to two copies of a hot heap.
- A rank that has exited still counts as a thread until its job ends.
- An MPI job's kind is chosen from the program alone. A farm of long tasks would do better with `--recovery thread`.

## Output during a cut

At first no round could end while the ranks' checkpoints were of different cuts, because a newer checkpoint stood in for log that the holders had never been sent.
With hot heaps of 200 MiB on links of 1 Gbit/s, lines came up to **4.6 s** late (`cargo xtask bench micro-coupled-output`). Making the cut urgent could not help, since its bytes alone take 1.7 s.

Now a capture sends its log too, and the holders add it to the checkpoint that they keep. If that log is safe before the new checkpoint is, and the holders are the same, the rank can
still answer a round on the committed cut. Otherwise it stays silent, and the round gives way to the new cut's as before. The longest delay was then **0.27 s**, and the median 0.12 s.

## Choosing while the job runs

`seismic` uses the SDK, so nothing in its executable says that it is coupled. A rank now *votes* once it has received from ranks that it named for two seconds, at least once a second.
The master of a farm takes anyone's messages, and so never votes. When all have voted, the job enters a stage in which ranks obey both sets of rules: they keep mail and wait for the log, and they also take part
in rounds and are saved only for cuts. Once a cut has been committed wholly within that stage, the job's state is valid for either kind of recovery, and the directory switches in one decision.
A loss during the stage is recovered by the old kind. A rank that wants to spawn takes the job back through a like stage, for good.

That cut made each of a spike's new jobs checkpoint two seconds into the handover, at 0.45 s of the nodes' CPU for each job of 33 MB. A rank that has never been
saved now offers its birth instead. Its senders have kept all their mail for it, and its holders all its log, so that is valid beside any other rank's checkpoint.
In 30,000 new seeds, 8,912 ranks rolled back to such a birth with no violation. The price is that a crash before the job's first checkpoint takes every rank back to the start.

The alternative was to put children into the cut, so that every small job could recover as a whole from its birth. That would have made farms lose every worker's progress at each crash.

## How it is checked

- The simulator passed 300,000 new seeds for each of the three cases: thread by thread, as a whole, and changing. It catches two more planted bugs, of ranks that relax too soon in either stage.
- `crates/sim/tests/rollback.rs` explores 430,000 states of the shipped coordinator, agent, keeper and chain, with two ranks and up to two cuts or two crashes. It finds four planted bugs, one each for a crash during a
  cut, after a move, during a replay, and after output. It leaves mail, failing holders and changes of kind to the simulator.
- `cargo xtask faults --coupled` and `--changing` run the campaign on real processes.
