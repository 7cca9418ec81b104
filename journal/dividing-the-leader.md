# Dividing the leader

The leader's `State` had 66 fields and 443 methods in 52 files, and any method could change any field. Its files were small, but
no part could be built alone, so the rule for expelling a node was tested by starting a controller, compiling a C program and reading a catalog back.
The aim is four parts with private state (membership, jobs, the directory and storage) under a thin driver, which `sim` also runs.
Membership and storage are done, the directory was already a type of its own, and jobs and `sim` are not begun.

## The map

Each row counts the files in which `State`'s methods named a field, before the division.

| part | fields, and files that used each | what crossed |
|---|---|---|
| membership | `nodes` 37, `roster` 9, `sessions` 9, `gather_until` 6, `leases` 5, `node_names` 4, `cells` 4, `disks` 4, `shunned` 3, `wall_clocks` 3, four more | Nearly all were reads of a node's newest report. Five files changed a node. |
| storage | `volumes` 9, `uploads` 3, `storage` 2, `lost` 2, `garbage` 2, `tombstones` 2 | It asks which uploads running jobs use, and for a tenant's limit. |
| the directory | `directory` 31 | `absorb_directory` carries its changes to the rest. |
| jobs | `jobs` 37, `ledger` 19, `planner` 16, `tenants` 13, and about twenty that one to nine files use | 14 files take a job to change it. Most rules also read the directory and the ledger. |
| the driver | `now` 38, `writes` 15, `uptime` 9, `last_ids` 8, the pokes 7, `published` 5 | |

A count of files misleads. `nodes` and `jobs` look alike, but what decides the cost of a cut is who writes. So membership went first.

## What was done

- **`Membership`** has nodes, sessions, leases, drains, reachability, clocks, disks and routes. It lends nodes only for reading. A change that must
  outlive the leader comes back as a `Change`, which the compiler does not let the driver drop.
- **`Storage`** has uploads, the account of grants, sweeps of garbage, tombstones and losses. It adds its records to the caller's `Writes`.
- Neither can name `State`'s fields, since they are its siblings and not its children. Where a rule needs a fact about jobs, such as whether a
  node could run one, it takes a number or a closure.
- **`State` takes its clock from its settings.** It read the machine's in 11 files, to bound a decision's time and to date records.

| | before | after |
|---|---|---|
| `State`'s fields | 66 | 51 |
| its methods, and their files | 443 in 52 | 423 in 50 |
| lines in `state/` | 9,950 | 8,900 |
| lines in `membership/` and `storage/` | 0 | 1,860 |
| tests of nodes' and storage's rules that need no `State` | 2 | 26 |

The methods have hardly fallen, because the API and the nodes' port call `State`, and each such call keeps a line or two there.
The division cost about 800 lines, in accessors, signatures and imports. No stored or wire type moved. The catalog's record of a node
is still called `records::Membership`, because the guard of formats knows types by their paths.

## The options

| option | why not |
|---|---|
| Copy into each part what it needs of the others | A heartbeat's report has a row for each job on its node, and 24 files read it. Copies would be a second truth to keep current. |
| One `step(event) -> Vec<Action>` for each part | Most calls are questions, whose answers the same decision needs. Few effects leave membership, and each is a return value. |
| End a session in one call | The ledger must read the node's last report to learn what was lost with it. So the lease ends first, and the session afterwards. |
| A trait for all that a part asks of the others | It would be `State` under another name, and each test would have to write one. |
| Replace the clock for the whole test process | It works for a benchmark, but `sim` needs a clock for each controller. |
| Put `Volumes` into `Storage` now | It has private state already. Its upkeep reads the roster, the directory and jobs, so it would move without being divided. |

## The benchmark

`controller::tests::fleet` runs the shipped `State` and planner among stand-in nodes, on a clock that advances by the CPU time of each
decision. A commit takes 3 ms, and there is no TLS or etcd, so its rates are upper bounds. It turns off the audits, which recount every job
after each decision. Two short tests use the same fleet with the audits on, so it cannot rot.

```
cargo test --release -p tidewater-controller fleet::measure -- --ignored --nocapture --test-threads 1
```

Each column is one run with 600 nodes, 200,000 threads and 1,000 tenants, on a machine with several times more work than cores. The controller and the scheduler were
fully optimised, and `protocol` kept its debug assertions. The first takes half a minute, and the second six minutes.

| | 50 jobs | 30,000 more, of one rank |
|---|---|---|
| lock held at rest | 2% | 87%: heartbeats 61, ticks 24 |
| a heartbeat at rest | 10 µs | 475 µs |
| a plan at rest | 7 ms | 407 ms |
| 20,000 moves | 0.24 s | 1.2 s |
| starts a second, of 500 offered | 497 | 87 |
| median wait to start | 0.08 s | 6.9 s |
| a new leader, until every node has synced | 0.9 s | 2.8 s |
| placing the 5,100 threads of 40 nodes that leave | 0.4 s | 5.9 s, with one decision of 3.3 s |

An earlier form of this driver gave 64% at rest and 290 ms a plan with 30,000 jobs, before the division. Both are now 1.4 times that, and the
division did not touch the planner, so the busy machine is the likely cause. The same driver has not been run on both sides of the division.
The stand-ins report no thread's times and ask for no quota, so real heartbeats and syncs cost more.

Many jobs are what costs: every heartbeat has a row for each job on its node, and ticks visit every job. That is a reason to build `Jobs` with indexes.

A profile of the run with 30,000 jobs, on a crowded machine, had no single cause to remove. `home::redraw` was the largest, at 12%, and the allocator had 12%. The rest is spread over
tens of lookups by job, each a miss in the cache: a heartbeat has 50 rows, and each row costs about 9 µs. So better maps alone are unlikely to bring the lock from 90% to 20%.
Heartbeats must carry only the rows that have changed, and a submission must be placed from a survey that is kept up to date. Neither has been built.

## How it was checked

The controller's earlier tests pass unchanged but for two new settings, and so did 42 cases about drains, forgetting, old catalogs, uploads and limits, one of them as a known failure.
Nine rules were then broken on purpose, and each failed one of the new tests. Those tests take 0.3 s together.

## The next steps, in order

1. **`Jobs`:** `jobs`, `job_keys`, `dependencies` and `ended_tasks`. First divide `JobState` into what is saved and what is not. Then let `Jobs` be
   the only one to change a saved record, and have it list the jobs that changed, as the directory does. The driver saves those and recounts their
   storage, which replaces the scattered calls of `recount_footprint` and the audit that guards them. Keep an index of running jobs by tenant there.
2. **`Tenants`** (with `tokens`), then the parts that one or two files use and that need only their arguments written out: `stopping`, `stalls`,
   `setbacks`, `held_successes`, `lags`, `accounts` and `gauges`.
3. **The rest of storage:** `volumes` with `volume_upkeep`, `repairs` and `read_backs`, which take `&Roster` and `&Directory`. `stores`, `listings` and `late_files` are a part of their own.
4. **Scheduling:** `queue`, `memory`, `backlog` and the planner's slot. The first two already build a snapshot and plan from it.
5. **Seed the randomness.** `State` still draws a term's nonce, volumes' secrets, sweeps' numbers, late files' serials and its samples of nodes from the
   system. Give it a generator beside its clock, so that a seed replays.
6. **Move the decisions to a crate below `controller`,** which `sim` can use without sockets or the worker. The stored types in `records` must keep the
   paths that the guard knows, or it must learn of the move. `JobState`'s `watch` channel and the worker's `Footprint` must stay behind.
7. **Run it in `sim`.** Its stand-in has `join`, `renew`, `round`, `sync`, `take_over` and a tick, which are `State`'s `join`, `heartbeat`, `round`, `sync`, `load` and `tick`.
   The fleet shows the loop around them. Three things differ. The stand-in saves at once, so replies must now wait for their batches, and a takeover must drop the open one.
   It places at random, which finds more than the planner would, so keep that as a choice. And `Bug::ForgetWarrants` must become a sabotage point.
   `Membership` can go first, since it needs only steps 6 and 7.
