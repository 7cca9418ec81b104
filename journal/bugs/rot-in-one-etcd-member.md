# One flipped bit in one etcd member lost confirmed writes, or the whole catalog

**How it showed.** An independent audit flipped one bit in one member's record of when `tidewater/leader` was written. The next term, and all its commits, then succeeded on that member alone. They were
confirmed, `health` was content, and they were gone when the member restarted. The same flip in `tidewater/beat` gave two leaders: the damaged member missed the takeover, and went on accepting the old leader's writes.
A flip in a value, on the member that led etcd, was handed to each member that restarted, and after a rolling restart no controller could lead.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Raft replicates a transaction, but each member judges its condition by its own database, and we believed whichever answered first. Only a rebuild ever checked a database.

**Fix.**

- A vacancy, a takeover and a beat count only when a majority of the members agree (`Client::vote`). A commit still goes to one member, and counts only if the term is valid after it, which proves that no sound member refused it.
  A refusal ends a term only if a majority repeats it.
- A member checks its own database (`member::scrub`): every value's checksum, and that its revision is not behind another member's. A learner does so before it votes, and asks for another copy if its own is bad.
  A voter compares revisions each second, and reads its values each minute and whenever another member joins.
- A damaged member gives up the lead of etcd, so that it hands its database to nobody, and nothing is rebuilt from it. It shows in `health`, and has itself replaced once all the others vote.
- A learner whose announcement of itself comes back inside a snapshot serves no client for six seconds, and so could not be checked. The audit's `lose_each_head` found that. Such a learner is now restarted at once.

**Tests.** `tests/cases/control/rotten-fence-splits-etcd.py`, `tests/cases/control/rotten-etcd-spreads.py`, and `rot_in_one_etcd_members_beat_does_not_make_two_leaders` in the catalog's tests.

**A bug that this fix caused.** A member that rebuilds the cluster serves on a private port until all the others vote. If the third died or could not join meanwhile, controllers reached only
one member, and nobody led although two heads were sound. After five seconds the rebuilder's supervisor now forwards its usual port. The test is
`a_member_that_dies_during_the_rebuild_does_not_keep_the_others_from_serving`.

**Cost.** Each beat is sent to all three members, so an idle etcd takes 30 writes a second where it took 10. A takeover waits for one more local read. A controller that can reach only one member can no longer lead.
While one member is damaged in this way and another is down, nobody leads. A restarted member votes later, by the time that it takes to read the catalog. etcd has new keys, `tidewater/damaged/N`.

A member needs about three seconds to find that it has missed writes. [A blackout within those](blackout-just-after-rot.md) needed a fix of its own.

**A second bug that this fix caused.** A member believed the highest revision that it heard. If one member's revision rotted upwards and it resumed after a blackout, the sound member that resumed with it took itself
for the damaged one. Only those two run, so no majority can settle it. Every transaction that writes now also writes the key `tidewater/writes`, whose version counts them. A member whose revision disagrees with
that count ranks below any whose revision agrees. That costs one small write in each transaction, and a write to etcd by hand turns the check off.
The test is `a_revision_that_rots_upwards_is_not_held_against_the_sound_members`.
