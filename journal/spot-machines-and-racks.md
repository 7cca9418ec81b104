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
