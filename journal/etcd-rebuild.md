# Rebuilding etcd from its best log

**Problem.** A member that restarts is replaced, so for a moment two vote. If one of those lost its disk just
then, the last could never have a quorum. That stopped 2 of 12 [fault campaigns](faults.md) for good, and it is
inside the fault model. The disk may be empty, old, a removed member's, or corrupt.

## Options

Only the last was built; the others fell on paper.

- *Never shrink to two voters:* add the successor before removing its former self. The former self is a dead
  voter, so one more loss ends the quorum all the same.
- *A witness of each commit outside etcd.* It would show that a tail was lost, and not bring it back.
- *Give the empty disk its old identity and a blank log.* The least code, and safe by the same argument as a
  cold start. But the member would vote before it had caught up.
- *`--force-new-cluster` on the best log,* with the guards below.

## Why it is safe

A confirmed write is in two logs, and at most one disk is bad. So once *every* member has been heard, the best
log has every such write, whichever disk is the bad one. Nobody needs to know which.

| hazard | guard |
|---|---|
| etcd drops what it does not know to be committed. | The supervisor appends a record that commits the whole log. |
| A joining member may have been promoted, and have confirmed writes. | Its log counts too, and it keeps its former one until it votes. |
| A learner that drops all the voters has none. | The log also gains its promotion. |
| A write that one member took alone would be on one disk. | It serves on a port that no controller knows. |
| Two members could rebuild at once. | All must have stopped, and only the logs choose. |
| The best log may sit beside a corrupt database. | It is passed over after etcd fails on it three times, and each time runs on an empty folder beside it. |
| A member that is alone elects itself, in terms that nobody witnessed. | They do not count until another log has them, and nobody is promoted before that. |

Before, a cold start let the second-best log vote, even from an old disk. Now only members with the very best
log resume. So some cold starts with no bad disk at all also rebuild.

## Measured

Tests are in `etcd_overlaps.rs`, on etcd 3.4.23, on a shared machine at a load of 100 to 400. The overlap is
forced by freezing a supervisor as soon as it has started its learner.

| code | result |
|---|---|
| before | 7 of the 8 tests that there were then hung; the eighth passed by voting from the old disk |
| without committing the whole log | 2 of the 5 tests with a stream of commits lost a confirmed one |
| counting unwitnessed terms | an image from an abandoned rebuild undid a confirmed write |
| as it ships | all 10 pass |

Seeds 13 and 16, for 9 and 5 minutes, dealt 691 faults and caused 3 rebuilds; that was before the last fix below.
After it, 5 minutes with the themes changed to strike only etcd (seed 41) dealt 144 and caused 5. None stopped,
and every promise but P4 was kept. A seed does not fix the timing, so these do not replay the runs that stopped.

## What we missed at first

The last guard was not in the first design, which passed every test and two campaigns. It came from asking what
an image taken at each step could do later, and its test then failed at the first run.

One test stalled for a minute with two equal logs running and no leader. Our reading is that etcd saves its
commit index only along with a later entry, so a member that crashed just after its promotion came back as a
learner. A new voter now writes once before it counts as one, and the stall has not come back. For whatever else
we have not thought of, 15 s with every machine present and no quorum also leads to a rebuild.

A campaign that struck only etcd then rebuilt eleven times in a row, for 68 s. The first new voter did not serve
clients for some seconds, probably because a snapshot had swallowed its announcement and it waited to repeat it.
The supervisors looked for a quorum only on the public ports, saw none, and stopped everything after 3 s. They
now ask the rebuilding member too, and the same seed then showed the new voter taking 5 to 7 s, undisturbed.

Much later `a_crash_during_the_rebuild_loses_nothing` hung once. The rebuilder had been killed, and a member that it had
just promoted took over. As we read the log, the third was still enrolling with the first, reached the second instead
(on one host both use the same private port), and then waited for ever for word from the first. As etcd's one learner, it
kept the first out too. A joining member now stops and starts again when it hears that anyone else is rebuilding. In 24 more runs of that test
the order came about once. `a_member_that_enrols_with_another_rebuilder_than_it_chose_does_not_hang` now forces it, by stopping the first
rebuilder's etcd under the joiner. With the guard taken out it hangs, which confirms that reading of the log.

Another test failed because a new supervisor found its folder locked. A lock belongs to the open file, so any child between its fork and
its exec holds it too, and in the tests many supervisors share a process. A real one that is killed and restarted at once can meet the
same. It now waits up to 10 s for its folder and its port.

One campaign in sixteen (seed 602901) then lost its catalog for good. It flipped bits on the member with the best log, and killed everything at once. etcd started from that
database without complaint, the cluster was rebuilt from it, and both sound copies were replaced by it. All three members then died at each read of the catalog. So the rebuilder
now reads the whole catalog, as a new leader would, before it lets anyone join, and damage counts as a failure to start. Our first test of this passed on the old code, because a
new member replays a short log and is never sent the database. With 2,100 commits before it, `the_best_log_is_passed_over_if_one_bit_of_its_database_has_flipped` fails there.

## Real power loss

Everything above killed processes, which loses no write. So eight clusters of three controllers and three members ran
side by side on two virtual machines, each split two and one. A client on each machine added tenants and noted each
confirmation. Both machines then lost power together, and with it all unsynced writes, 15 times. Each cluster had been
frozen just before at a moment of its own: within 1.5 s of a member's restart, or in the first seconds of a cold start.
From the fourth time on its members froze 150 ms apart, so that their logs differed. Four times one member of each cluster
came back with an empty or an old disk.

Of 46 rebuilds that began, 38 ended, and power was cut 9 times while the rebuilder was still alone. No confirmed write of
over 12,000 was lost, and every cluster that was given the time answered within 10.5 s. The machines' file system saves all
renames with any sync, so a missing sync of a *folder* could have gone unseen. One machine never lost power without the other.

## Limits

- A rebuild needs all three machines, though one may have an empty disk.
- A rotten member that leads a running cluster sends its database to a learner. The learner checks it, and asks again until the lead has moved. `control/joiner-is-sent-a-rotten-database.py` shows that on real members, and that all three copies end up sound.
- If two members have no log, nothing is rebuilt, even when the third's would do.
