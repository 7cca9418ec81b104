# The journal

One file for each decision: the problem, what was tried with its numbers, what was chosen, and the wrong guesses.
Most figures were taken on a shared and busy machine, and say so. [docs/RESULTS.md](../docs/RESULTS.md) has the rest.

| about | entries |
|---|---|
| threads | [the thread model](thread-model.md), [addresses](address-scheme.md), [isolation](isolation.md), [MPI](mpi.md) |
| the promises | [ownership](ownership.md), [holders](holders.md), [the checkpoint store](checkpoint-store.md), [mail](mail.md), [logging](logging.md), [recovery](recovery.md) |
| control | [the controller](controller.md), [the catalog](catalog.md), [etcd's lost write](etcd-lost-write.md), [rebuilding etcd](etcd-rebuild.md), [the user's side](the-users-side.md), [scale](scale.md), [cells](cells.md), [cells](cells.md) |
| the spike | [its workload](spike-workload.md), [the baseline](baseline.md), [fair share](fair-share.md), [shrinking](shrinking.md), [keeping the share](keeping-the-share.md) |
| speed | [storm control](storm-control.md), [ways of moving](move-methods.md), [warm moves](warm-moves.md), [a message's path](message-path.md), [sharing cores](cores.md), [the peers](peers.md) |
| checks | [faults](faults.md), [the audits](audit.md) |

## Designs that were built and retired

| design | built in | retired in |
|---|---|---|
| Piggybacked logging, and payloads at the receiver's holders | `849b31e` | `e863f2d` |
| Weights from one multiplier for each tenant | `afd0e4a` | `9a9d673` |
| Only as many runners as a worker's rate pays for | `dd7dcd5` | `14986da`; brought back in `0a096a5` |
| Spinning through a lockstep thread's waits | `80e4452` | `9b7f7ba` |
