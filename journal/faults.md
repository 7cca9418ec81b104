# Faults on real processes

**Problem.** The simulator runs the protocol, but not the drivers, the worker, the disks or etcd.
`cargo xtask faults` attacks the real thing, and must judge it without trusting its books.

**Where it stands.** In 2,979 faults there was no wrong answer and no breach of P1, P2, P3 or a once-only
promise. That is *not* a clean run: two campaigns ended with the catalog stopped for good, and P4 was
broken in ten of the eleven that could judge it. The first is [fixed](etcd-rebuild.md), and so is
[the second](fair-share.md#storms-crowds-and-crowded-hosts).

## Method

Five nodes of a quarter CPU, sending by `auto`, `stop`, `pre` and `post`; three controllers; three etcd
members. Three tenants spin with weights 1, 2 and 3. Three run one job after another whose every message
depends on the clock, randomness, arrival order and timeouts. One spawns until its quota refuses. Each
submission is made twice at once and again after the job's end. Three clients keep asking for moves.

Faults come up to three at a time, in rounds of 20 s. In a round at most one node, one controller and one
etcd member lose data, as if one machine had held all three. After it, all work must go on and every lost
copy be rebuilt within 90 s. The seed fixes the draws but not the timing, so a run cannot be replayed; its
history can be judged again with `--check`.

Everything runs on loopback in one private network namespace. Each process has a group id of its own,
which nftables stamps on its connections. So any two can be cut apart, one way or both, controllers and
etcd too, which a namespace for each node would not have allowed.

Power loss is not tested here: a killed process loses nothing that it wrote. Nor is rot under a running
process.

## Seeing two copies, and a rollback

The harness reads a beacon from each worker's `/proc/PID/mem` every 15 ms. These were rejected on paper:

- *A counter that advances in two workers.* Pre-copy makes it advance at the destination too.
- *A counter that goes back and forth.* So does a thread that is restored twice.
- *The lease as the node knows it.* That is the system's own word.

The thread stamps its beacon with `rdtsc`, which escapes the log, and begins a new *stint* when the current
one is 0.2 s old. Copying and rolling back can show a stint again or begin a later one, but only two copies
running at once make two stints overlap. It does not matter in which worker either was read. Separately, a
node that the harness has stopped or muted may run nothing from one lease later.

For P2 the beacon names the last `checkpoint()` that returned. The first version compared that with the
thread's current step, which was weak: a replay skips its sleeps, and can catch up between two readings. Now
each stint keeps the step at which it began. The state that was saved must also be the one that the job's
output goes on from.

Addresses were once handed out lowest first, so each job ended by spawning a crowd, whose addresses had to leave no gap. Now that homes
are scattered, the crowd only shows that they are distinct. The directory checks that each reserved address has an entry. That misses an entry that
outlives its thread, so some jobs stay after their joins, until the directory counts only their ranks. Those make about a fifth of
all spawns. A first try read the list of threads, and missed a planted ghost, since that list shows what a thread's node says.

## Seeing shares

The spinning tenants are compared by the kernel's accounting, over any 60 s of counted time, or over all of
it if there are at least 20 s. Time in which one of their threads has not run for a second is left out.
Since then a second check has been added, which [leaves out less](the-judge.md#the-campaign).

The first version counted all other time, and saw errors of 12 to 68%. The machine was shared, at a load of
100 to 250 on 32 cores, and workers queued for a core nearly all the time, so the kernel was dividing the CPU.
For a while such time was left out too, by `/proc/PID/schedstat` (see [later](#later)). That *narrowed* the check, and hid
something real: on a host that delivers much less than its nodes declare, weights do not bind. The wrong
guess was that this explained everything. It did not.

## The checker can fail

`--plant BUG` succeeds only if the bug is caught under its own promise. Each was, at its first run.

| bug | caught as |
|---|---|
| `skip-fence` | overlapping stints on two nodes; a thread running 1.7 s past its lease |
| `skip-second-copy` | a stint that began at step 99, after the checkpoint of step 152 had returned |
| `skip-log` | messages got that were never sent; a broken chain of states |
| `skip-mail-dedup` | messages got out of turn |
| `skip-output-dedup` | steps printed twice |
| `skip-submission-dedup` | three jobs for one key |
| `ignore-weights` | a share off by 88%; this proves little while the real system is out too |

## Counts

Twelve campaigns of 1 to 9 minutes (seeds 11 to 17, 21, 22, 31 to 33), on etcd 3.4.23, after the fix to quota.
The last five had the fixes to shares too. Only 21 and 22 had cores to themselves.

| faults | |
|---|---|
| killed: one process, two, all, a worker or etcd under its supervisor | 231, 92, 21, 990 |
| paused: with children, without, a child alone | 182, 130, 55 |
| cut off: from all, from some, mute, deaf, calls one way only | 137, 103, 91, 101, 129 |
| disks: full, empty, old, corrupt | 96, 54, 68, 66 |
| at one of 24 named steps: crashed (3 times or more at each), paused | 291, 142 |

Judged: 232,609 stints, 165 lapsed leases, 29,000 checkpoints, 771 rollbacks seen, 255,208 messages, 423 finished
jobs with their addresses, 1,823 submission keys, and 3,739 tries at the quota.

## Found and fixed

**Replayed spawns overran the quota:** 9, 11 and 12 threads under a quota of 8. A child is logged before the
directory has it. If the parent's node died in between, its lease was granted again, and the replay then spawned
the child for free. Memory had been thought of, and threads had not. Now a restored thread brings a ticket
for each child that its log names, and the ledger holds threads back until it has. Tests:
`children_that_a_lost_threads_log_may_name_are_not_granted_again`,
`spawns_that_are_replayed_still_count_against_the_quota`.

**Nodes that came back stayed empty for over 10 s.** The planner's pause between attempts to spread doubles,
up to 16 s, and nothing reset it. A node's coming or going now does. In the fluid model the worst minute's error
fell from 13% to 8% on average; other changes to the planner landed between those two figures. Test:
`shares_hold_while_nodes_keep_going_and_coming_back_empty`.

**Neighbours that flicker upset the tenants that never sleep,** by up to 19% in the fluid model. The likely cause
is that they drive all steady contenders to the limit of their debt together, where it no longer tells them
apart. Those now keep a second account among themselves. Opened after 1 s of contention, it put napping tenants
21% out, so it takes 4 s. Test: `neighbours_that_flicker_do_not_upset_the_shares_of_tenants_that_never_sleep`.

**The catalog could stop for good** (seeds 13 and 16), when one etcd member lost its disk while another was being
replaced after a restart. The best log now [rebuilds the cluster](etcd-rebuild.md).

One job failed by the test program's own fault: rank 0's last message could overtake another rank's.

## Found here, and fixed later

**P4 did not hold through a storm.** With the fixes above, the worst window was out by 4% and 15% on cores of their
own, and by 13, 30 and 31% on the busy machine. Before them it was 23 to 68%. At a fault a second, nearly all
counted time is the few seconds after a recovery, and in those:

- recovered threads go to the nodes that their tenant is already on, so one tenant can have a node to itself;
- spreading takes 2 to 4 s, and debts are forgotten whenever the leader changes;
- a tenant whose threads wake every 10 ms seems to be credited with demand that it never uses. With 0.01 for
  0.05 in the test of flickering neighbours, the others were 60 to 80% out.

[Fair share](fair-share.md#storms-crowds-and-crowded-hosts) has the cures and the campaigns since. Debts are still
forgotten when the leader changes.

## Later

Both of the open findings above were fixed: see [rebuilding etcd](etcd-rebuild.md) and [fair share](fair-share.md).

A cluster test then caught a node holding 258 MiB of its 256. A thread may allocate while it is being copied, and its
destination took the larger charge on trust. It now declines a release that no longer fits. A *restored* thread could do the
same, until [room was found for its whole charge](recovery.md#memory).

After P4 first failed, the check had been changed to leave out seconds in which workers queued for a core. The second audit
judged that less strict, so those seconds count again. A campaign with under 20 s to judge used to pass all the same. It now
goes on striking until it has enough, and fails if ten more minutes do not bring that. Every second round used to spare the
controllers and etcd. They are now struck in those rounds too, one fault at a time, on top of the nodes' three.

**The stricter campaign broke the quota** (seed 107: 10 threads under a quota of 8), in a round that lost both a node and
the leader. A new leader grants nothing until every node has said what it holds, and holds back what a dead node had said.
A node that died *before it had said anything* counted as holding nothing, so the children in its threads' logs were granted
again. That is inferred from the faults' order and the code, since a run cannot be replayed. Such a node now counts as holding
anything, until the tenant's threads are restored. Test: `what_a_node_that_died_unheard_may_have_held_is_not_granted_again_by_a_new_leader`.
Reading for it showed a like gap for a thread with no holders that loses one end of its move, which is closed too.

Seeds 101 to 108 ran for five minutes each on a virtual machine of their own, the last six with the stricter rounds. They broke
nothing else, and their worst shares were off by 1.9 to 4.8%. Seed 107 after the mend kept the quota, but **a share was off by 10.6%**
(`light`, over its due), and in seed 109 by **25.4%**. With [exact books](fair-share.md#exact-books) both gave 2.4%. The planner
changed in other ways meanwhile, so which change mended them is not known.

**A node died on a full disk** (seed 2910789586). Its journal had been corrupted, and its disk was filled 3 ms after its restart, so it could not start a new
one and exited. It now waits for room. That was checked by hand on a small tmpfs, since a campaign cannot be replayed.
