# What a restored thread brings with it

Three things were wrong with a restore: it took back time, it took memory that the node did not have, and it was
slow on a shared disk.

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
neither job ended in twelve crashes. A receive's timeout still starts again from the last checkpoint.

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
