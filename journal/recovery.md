# What a restored thread brings with it

A restore took back time, and took memory that the node did not have. It also has little time to spare.

## Sleep

**Problem.** The audit's `lose_every_disk_in_turn` failed two runs of four: a thread that sleeps 125 s was late.

**Cause.** A sleep's deadline was in the thread's record and nowhere else, since sleeping tells a thread nothing and
so needs no log. The audit's thread calls `checkpoint()` and then sleeps. A restored thread is checkpointed at once,
but this one is restored *inside* its call, so that checkpoint too came before the sleep. Each loss within a minute
of the last began the 125 s again, and losses that kept coming would have held it for ever.

| option | |
|---|---|
| Checkpoint a thread that begins a long sleep | Costs its changed pages, to save eight bytes. Not built. |
| Log every sleep | Every send after a `usleep` would wait for two disks. Not built. |
| Log long sleeps only | Leaves a loop of short ones to be slept again in full. |
| **Log the clock after every 10 s of sleep that is asked for** | Covers both, and a replay counts the same. |

The entry is sent to the holders though nothing waits for it. So is the log before a long sleep to an absolute time,
which was probably worked out from a reading of the clock. Ten seconds is a guess: it keeps 200,000 threads that nap
for 5 s at a time from writing on every nap. Two tests in `replay.rs` crash a sleeper's node every 14 s; on the old code
neither job ended in twelve crashes. The audit's case then passed four runs of four. A receive's timeout still starts again from the last checkpoint.

## Memory

**Problem.** Room was found for a checkpoint's *pages*. The thread was then charged for all that it had mapped, and
all that its log would grant, which a replay cannot be refused. A node of 512 MiB could be charged 600.

The obvious mend is to let the worker report the charge, and throw the thread out if it does not fit. But by then it
has acknowledged mail at this epoch, and would be restored a second time at the same one. So the node works the
charge out first: the record begins with it, and the log is read for its grants. A worker that lies in its record
gets what it claimed and no more.

That alone turns an overcommitment into a hang. The controller places a lost thread by its job's *mean* size, and a
node can make room only by sending others away. So:

- A thread that waits for room holds none of it.
- After 2 s, or at once if the node is too small altogether, the node hands it back with its size. That does not
  count towards the 25 losses that fail a job.
- The controller then picks a node that has room. If none has, it still picks one, a different one each time,
  because only an owner asks for room to be made and the free memory may just be scattered.

The size is kept in the leader's memory only; a new leader learns it from one more refusal. The three tests in
`quota.rs` (fits nowhere, fits on one node, fits once others move) all fail on the old code. Mail in a record is
still not charged before it lands.

## Time

The aim is the lease, 3 s, plus 2 s and the wire. `micro-recovery` restores 100 threads of 8 MiB, and had taken 4.5 to
5.1 s on an isolated VM. On a virtual machine of eight cores whose host was quiet it took **3.77, 4.00 and 3.93 s**, with nothing
changed for speed. About 3.3 s of that is the lease and its margin for clocks.

The guess was that the rest goes to the 3 GB of checkpoints that a failure calls for, which compete with 0.8 GB of reads. So
*Let restores have the disks before the checkpoints that a failure calls for* held back those that nobody waits for.

| seconds, in turn | before | with right of way |
|---|---|---|
| the host was busy by then | 4.04, 4.47, 4.51 | 4.43, 4.80, 4.27 |
| the disk capped at 4,000 requests a second | 4.25, 4.35, 4.33 | 4.34, 4.47, 4.30 |

It gained nothing, and leaves threads short of a copy for longer, so *Retire the restores' right of way, which gained nothing*
removes it. Under that cap the reads alone need 0.8 s, so little was left to gain. Real slack on a slow disk would come from
reading checkpoints *during* the lease of a node that has gone silent. That is not built.

## Two waits that had no end

**Small lost threads beside a large survivor.** A lost thread was given a node only if that had room for the mean of its job's survivors. A test
failed once with nine tiny threads waiting for 300 MiB each. Where no node has such room, they are now placed at their size at birth, and a node that
cannot hold one says so. That test, and a new one for this case, then passed 15 runs of 15 under load.

**Background checkpoints when every disk is full** were sent again every 100 ms: 29 GiB in 45 s, in one demo. After three failures in a row a node
now rests between them, for up to 2 s. Only the rule has a test. The saving was not measured.
