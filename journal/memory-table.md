# One table of reservations

The leader now keeps what nodes have leased as rows of tenant, job, class and amount. One rule answers every request, and each wait
names what it waits for.

## The problem

Each kind of byte had come with a field of its own in a sync, a map in the ledger, a field in the advice and a branch in the decision.
None knew its job, so the ledger could not tell a job that will never fit from one that others crowd out, and refused both. Timers stood
for proof: five minutes in the ledger, and a minute on the node with an exception for each false verdict. Three things also coupled the
whole cluster: one unreported node held up every grant, one waiting request ended leasing ahead for all, and every sync carried all
nodes' mail debts.

## What was chosen

| before | now |
|---|---|
| Five lists in a sync, and four fields of advice | One list of reservations, and one of classes to reclaim |
| `Later`, with no reason | `Later(Awaited)`, which `tidewater jobs` shows |
| A full cluster refuses | It refuses only a job that would not fit alone, a new job beyond its tenant's share, and a step ahead of need |
| All that a tenant's leases fell by was held back for its lost thread | Only what the lost thread's job fell by |
| A node refused after a minute without room | The leader refuses, after 20 s in which no other thread, absent node or move could have helped |
| No grant until every node had reported | An unreported node counts as full, and each tenant as holding its saved bound, which grows with each grant |
| Sums were taken over all tenants and sessions | They are kept by tenant, by job and in all, and recalls are indexed by session |

`cargo run -p tidewater-protocol --example sync_cost` gave 2.3 µs for a sync with 10 nodes and tenants, and 6.1 µs with 1,000 of each, on a
busy machine. The old ledger was not timed.

## What was tried, or weighed

- **Refusing after one complete recall,** as before. The simulator gives each tenant exactly the quota that its jobs need, and in 1 of 400 seeds a
  request was refused while the table showed enough spare. A request that spare quota would meet now starts another recall.
- **Deriving each job's row from its threads at every sync.** That is work for each thread in each sync, so the purse keeps a sum for each job.
- **Showing every wait.** A mail room's wish to grow waits for a recall again and again, and hid the message that names the quota. Only essential requests are shown.

## What is left

On the node, peaks, mail rooms and debts still each work out their own bytes, and `memory/reservations.rs` only gathers them. Overhead, logs
and caches are not rows at all, since no quota covers them. Mail's three timers of 5 and 10 s remain.
