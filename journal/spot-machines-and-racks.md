# Spot machines and racks

## The problem

Machines leave in groups, and two copies survive only one loss at a time. An independent audit lost jobs in four ways, which are now in `tests/cases/fleet`:
two nodes ignored 30 s of notice, a rack had both copies, drained nodes kept the copies of exited threads, and a thread that waited for room stayed on one copy.

## One rule for copies

A pair of holders is ranked by how many are on nodes that stay, and then by whether they span racks. A copy is moved whenever the nodes that are up allow a better rank.
Owners, the leader's repairs and the end of a drain all use that one test, so a drain never waits for what cannot come: with one machine staying, it waits for one copy there.

| question | chosen | rejected, on paper |
|---|---|---|
| Is a draining holder lost? | No. It takes log until the new checkpoint begins. | Calling it lost stops every logged send until that thread's turn comes, and for good if the other disks are full. |
| Do a stopping node's threads move first, or are they saved first? | They move. That sends their pages once at most. | A checkpoint onto two other nodes may send them twice over the link that is short of time. |
| Do exited threads move? | No. Only their copies do, and they are restored when the node goes, which repeats nothing. | The planner would have to count threads that want no CPU. |
| Who copies for a thread with no owner? | The leader asks the new holder to pull. The result counts only if the thread has had no owner meanwhile. | A node that owned it only to copy it would need a new state of custody. |
| And for the other ranks of a job that recovers as a whole, which can commit no cut meanwhile? | They are given back, repaired and restored. The job has only just rolled back. | Holders would have to serve a kept checkpoint beside a newer one. |
| When is a node that left forgotten? | After 15 minutes, if no entry names it. | At once, an allocation that waits for a rebooting node would be refused. |
| How is a whole cluster's stop told from a wave of notices? | No node is staying, or no controller answers. | A lapsed lease also comes of a slow failover. |

A fleet in which every node gets notice at once looks like a stop, and nothing is saved.

## What racks cost a warm handover

A borrower used to retreat within its racks, to spare the uplinks, and its second copies lay there. Now they may not. These are **modelled**, with uplinks at 3:1 (`--model hardware/racks.toml`),
on `spike-cores` with its load multiplied, and seeds 1 to 3. Each cell has the seconds until the borrower was packed, and the GiB that the handover sent.

| | 3 racks of 4 | 6 racks of 8 | `fleet-600`, one seed |
|---|---|---|---|
| Before: both copies may share a rack | 3.7 to 7.3 s, 1.1 to 1.5 | 3.9 to 6.4 s, 4.9 to 5.7 | 4.8 s, 210 |
| Copies span racks, and the retreat stays within one | 3.1 to 6.6 s, 1.0 to 1.4 | 16.6 to 17.4 s, 22 to 23 | 5.8 s, 215 |
| **Copies span racks, and the retreat follows them** | 3.3 to 3.7 s, 1.0 to 1.1 | 6.3 to 10.0 s, 5.5 to 5.8 | 5.8 s, 204 |

Aiming the retreat at other racks keeps the moves warm, but the rewritten tenth then crosses the uplinks. In `fleet-600` the handover is nearly all cold either way. At a fifth of its size the new aim sent more, 34 GiB against 24, in about the same time.

A third, evictable copy within the rack could at best bring back the first row: about 3 s in the middle column, and nothing in the first. It would double what every checkpoint sends, and add half to the disks. It was not built.

## `spike-spot-half`

Two runs, on a crowded machine. In both, every answer was right, no thread was restored for the notice, and the rack's threads were back within 3.7 s. **Both missed P4.**

| the nodes that left had | notice used | `net_error` | `overhead` |
|---|---|---|---|
| almost none of the borrower's threads | 5.2 s | 0.245 | 0.13 |
| most of them | 24.0 s | 0.231 | 0.12 |

In the first, the worst was a small tenant whose one-second job was on the rack, and waited out the lease. It never wants more than it gets, so it cannot be repaid. The two large tenants were 0.14 and 0.17 short, and a quarter of the CPUs were not served while copies were being made again.

In the second, 2 GB left over two links in 14 s, nearly all of it cold, and the copies took 10 s more. The borrower had only 0.4 CPUs for 8 s of that. Why is not known.
