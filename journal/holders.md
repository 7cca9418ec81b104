# Where checkpoints live, and who is believed

**Problem.** A checkpoint must survive any one machine, including one that comes back with an old disk, which
looks exactly like a restart. And moves, the main job, must not get slower for it.

## Holders are not owners

The obvious design keeps one copy on the owner, so every move must also move a checkpoint or leave the thread
unprotected for a while. Instead the directory names two *holders*, and a move does not touch them. They are
re-chosen only at the next checkpoint: the owner, and the node that the tenant would retreat to. So the way
back is warm for free, since the old owner is still a holder after a shrink.

## Repair comes from the live thread

When a holder is lost, the survivor could copy its chain to a third node. That is a second protocol, which races
with appends and with checkpoints. Instead the owner takes a new checkpoint onto a new pair and then records the
pair. The price is that a thread whose sends wait for its log stalls until that checkpoint is written, and that
the survivor is rewritten in full too.

## Telling an old disk from a restart

Options: a third witness for every write, which puts the catalog on the path of each logged send; or identity.
A holder is recorded with its disk's id and its process's boot id. An old disk can only appear with a new boot,
so a holder with the recorded boot is believed alone, and any other needs its partner's word, unless the partner
is the one known to be faulty. The price is a wait when one holder has restarted and the other is down, which
the fault model allows.

Two things that looked right and were not, both caught while writing the rule down:

- *Take the holder with the newer checkpoint.* Appends go on while a checkpoint is written, so that holder can
  have the shorter log. Recovery joins the newer checkpoint to the longer log.
- *Tell a replaced holder to forget the thread.* The notice can arrive after the same node has been chosen again,
  and it would then vouch for nothing while being believed alone. A notice names the checkpoint that replaced
  the copy, and removes only what is older.

The simulator plants "believe a restarted holder" and "skip the second copy" as bugs, and catches both as
rollbacks (`crates/sim/tests/seeds.rs`).

## One copy needs the operator's word

The number of copies was first inferred: two, unless only one machine had ever joined. The first run of a million
seeds found seven jobs that failed with both copies "lost". In each, a thread had started while its node was the
only one to have joined, was given one holder, and lost that disk before a second copy was made. A cluster that is
starting cannot be told from a cluster of one. So now nodes wait for a second machine unless they were started with
`--single-machine`, which `dev` passes when it applies. The simulator was not changed.
