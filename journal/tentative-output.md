# Output without replay

A rank with `--cpus` runs its OS threads in parallel. They race, so after a crash it may do something else than it did, and the promise that nothing shown is taken back needs another basis than the log.

## Options

| design | why not |
|---|---|
| Hold output in the rank until a checkpoint. | The prototype did. A rank blocks at 1 MiB of unstored output, so each MiB forced a checkpoint. |
| Raise that bound. | `bwa mem > reads.sam` prints gigabytes between two checkpoints, and each would carry them. |
| Store at once, and let clients hold back what is tentative. | Every client, the dashboard and `curl` would have to, and a follower would need gigabytes of room. |
| Let the reader scan ahead for the commit. | The tasks of an array interleave, so one offset could not say what a client has had. |
| **Store at once, and append a record that lists the places which a commit covers.** | Committed text is read twice from the controller's disk, and void bytes stay until the job is removed. |

Only the first and the last were built. With the last, a log is in the order of its commits, and its offsets mean what they always did.

## The choices within it

**Files are tentative too.** They leave in the same numbering when the rank exits. Making them certain first would need a checkpoint of the whole heap at each exit. Instead the rank frees its memory,
and takes a checkpoint that has only its record. That one is needed: if the last output were committed and the node died before the directory had the exit, the rank would run again.

**A restored copy numbers its output anew,** 64 GiB further on for each epoch, so the store still drops repeats by offset alone. A rank blocks at 32 GiB of tentative output, which keeps the ranges apart.

**It voids nothing until it has a fresh checkpoint.** A restore may find a capture that was never confirmed, and a later restore may find one that an earlier one missed. If a copy from the older
voided at once, the newer would lack its output. So its first write waits for that checkpoint.

**It voids as late as it can.** A rank whose worker is killed at the same place each time never reaches a checkpoint. Its last copy's lines say why, and the stop commits them. If the rank has files, they would
be older than those lines, so the lines are voided.

**The store checks each rollback.** If both disks were old, a copy could start behind a commit. The store then closes the output, and the job fails.

**Output asks for checkpoints, by time and not by size.** It waits for twenty times as long as the last one took, and at least a second. So these take about 5% of one core. A fixed delay would be too long for a script, or too
short for a heap of 30 GB.

## Wrong guesses

- **"A commit can end anywhere."** Chunks are cut wherever a batch ends, so one record could span a capture. Each capture now writes a mark of one byte, which also lets the store check a rollback.
- **"A copy that has closed its output knows that its files are whole."** The seeded test found otherwise: a copy from an older checkpoint can be stopped between two of its restores. An exiting copy that is restored
  during a stop now reports its files as possibly incomplete, which is sometimes a false alarm.
- **"One question to the node at a time needs no care."** With several OS threads, one could be given the answer to another's request for memory, or lower the charge beneath it.

## How it is checked

- The simulator runs racing ranks through its faults, moves and suspensions (`--wide`). It catches four planted bugs: a commit before its checkpoint is safe, void output that is kept, a tentative record that
  is lost, and a write to memory that is not tracked.
- `crates/sim/tests/commits.rs` crashes one rank at every stage of an exit and a stop, in 100,000 seeds, half of them with old disks.
- `tests/cases/wide` and `cargo xtask faults --wide` run racing programs that check themselves on real processes.

`faults --wide` has been run three times, all at once, at idle priority on a busy machine. With nothing planted (seed 64, 48 faults) it kept every promise but P4, by which a share was off by 23.6%.
That has not been traced, and the campaign has not run on cores of its own. It caught `keep-void-output`. **It did not catch `lose-write`** in two minutes.

Our first guess was that the racer rewrites all its pages, so that the next checkpoint mends the loss. That was wrong, since every checkpoint loses a page. The plant also struck a rank's first checkpoint,
and a replica refuses one that lacks a page which its base does not have either. So no checkpoint was ever confirmed, each crash started the rank afresh, and its answer was right. Four racers on planted nodes showed that:
none had committed a line when its worker was killed. Three more took their first checkpoint on a sound node and were then moved to a planted one, and after one kill two of them reported a torn heap.
So the racer does notice, and the plant must spare a checkpoint that has no base.

It now does, and was run twice, at once, for four minutes on eight cores at a load of about 250. Seed 64 caught it under P2, by five lines that say `torn heap`. Seed 1 did not. It had a third as many checkpoints,
and we did not look whether any racer was restored from a planted one. So the catch depends on timing, and is no step of the suite. Both runs also missed P4 and ended while still waiting for the cluster, and in the first a node died of
a `SIGKILL` that the campaign had not asked for. None of that was traced.

## Width in the scheduler

A rank's demand is capped at its width, where it was capped at one CPU, and a new rank is expected to use all of it. Nothing reserves cores. A rank that finds no large node runs on a small one,
since running slowly beats waiting. Only admission insists that some node has N.

On the model, 6 of 24 seeds of `random --wide` miss P4, with a median error of 0.061. In two of those the worst tenant has wide ranks. `spike-wide` has only been modelled, with a `net_error` of 0.004.

## `#SBATCH`

Mapping `--ntasks` to `-n` is the obvious reading, and gives wrong answers: `sbatch` runs a script once, and many scripts say `-n 8` and then `bwa -t 8`. So the script gets those cores, and one that starts
tasks with `srun` or `mpirun` is refused. `--mem` only reserves, because a cap on mapped memory fails programs that Slurm's cap on touched memory lets run.

## A commit that passed for a repeat

One seed in 50,000 of `sim/tests/commits.rs` had a rank exit with nothing shown, after both its disks went back in time. The restored copy still had a commit to send.
A lost copy's rollback had moved the store's numbering past it, so the store dropped it as a repeat. Every rollback now sends the commit again, which is harmless if it came.
