# What a lie from a worker does to other tenants

After [one false want](false-want-fills-the-cluster.md) and [one false exit](false-exit.md) had each stopped a cluster, we went through all that a worker can say or leave unsaid.
"Own job" means that the lie can harm only the liar. Three fixes are explained here, and the others have files of their own.

## Events

| event | a lie in it | what holds it |
|---|---|---|
| `Mail` | forged senders, epochs or receivers | Own job, which the socket names. Packets that wait for a route are bounded for each job. |
| `MailWant` | a huge want | **Fixed**: [the false want](false-want-fills-the-cluster.md). |
| `LinkClosed` | a link that is open | Own job. |
| `Prepared`, `Frozen`, `Part` | early, unasked, or slow | Unasked ones are ignored or kill it, and the others have a deadline. **Fixed**: [slow ones held up others](stalled-worker-holds-up-others.md). |
| `Frozen` | the size of its record; extents; the end of its log | The record is bounded by the kernel's count of the worker. Addresses and logs are the job's own. |
| `Started` | its charges | They are capped by the room that was found for it, and by twice the quota. |
| `Started` | children that its log names | **Fixed** (1). |
| `Dropped`, `Shrunk` | memory that it has not freed | The warden weighs the process. **Fixed**: [it could hide from that](worker-hides-its-memory.md). |
| `Log`, `Output` | gaps and floods | Each is bounded, and output also by `--max-storage`. Threads take turns in a node's requests. |
| `WantSave` | a flood | Tenants take turns, and pay for the work. |
| `Need::Memory`, `Need::Regain` | memory that it will not use | It is charged all the same. **Fixed**: many threads could [want the same bytes](false-want-fills-the-cluster.md). |
| `Need::Child`, `Need::Extent`, `Need::Files` | floods | One at a time for each thread, and within the quota or the job's own addresses. |
| `Mail { bytes }` | much mail | It is believed only as far as the kernel agrees. |
| `Spawn` | children that were not granted | The leader fails the job. **Fixed** (2). |
| `Exited` | a thread that runs on | **Fixed**: [the false exit](false-exit.md). If its captures lie too, the exit is recorded, and what runs on is still governed and weighed. |
| `Exited` | mail that it will hold for ever | **Fixed**: [such threads have an allowance](exited-threads-fill-the-cluster.md), and [so do children that were never granted](ungranted-children-pass-the-allowance.md). |
| `Watermarks` | that its peers have saved more than they have | Own job, which fails at its next restore. The list is bounded. |
| `Drained` | before any exit | **Fixed**: it is ignored. It had ended the thread's checkpoints, so `health` could warn for ever. Test: `a_thread_that_says_it_is_drained_before_its_exit_is_still_saved`. |
| `Broken`, `NoRoom`, `OutOfMappings` | trouble that it does not have | Own job, which fails or is not given more threads there. |
| `Fault`, `Whole` | pages that it does not wait for | Faults are counted against its pages, and tenants take turns at the disk. |
| `Stopped`, `SavedLast` | too early, or never | Own job, which `cancel --force` ends. |
| `Replayed` | never | Its peak stays charged to its own quota. **Fixed**: [others waited for it for ever](replay-holds-up-other-tenants.md). |
| `Reached`, `WantRound`, `Vote`, `Veto` | a different story each time | **Fixed** (3). Otherwise own job. |
| nothing | it does not read what its node sends | **Fixed**: [what waits for it had no bound for the tenant](unread-messages-fill-a-node.md). |

1. A worker that was given a new thread could say that its log named 4,000 children. The node took their quota unasked, 1.2 GiB for each such thread, and the leader then thought
   the cluster full. Only a restored thread is now believed, and only up to twice the quota. Test: `children_that_were_never_promised_take_none_of_the_clusters_memory`.
2. Each thread could put 4,096 forged spawns into one request, and the leader recorded them all under its lock before it looked at the quota. A thread now has at most
   16 on their way beyond those that it was granted. Test: `a_flood_of_forged_spawns_reaches_the_leader_a_few_at_a_time`.
3. Each change became an op for the directory, which the node could make faster than the leader could take them. A report now replaces an unsent one of its kind. This was found by reading.
   Test: `a_worker_that_keeps_changing_its_report_adds_one_op_to_the_next_request`.

## The shared page

| field | a lie in it | what holds it |
|---|---|---|
| the lease, rate, clock, machine, room for mail, `is_contended`, `changes` | anything | The node never acts on what is there. It stops and weighs the process from outside. |
| runnable threads, busy time | demand that it does not have | **Fixed**: [an idle claim](idle-claim-starves-others.md). The planner also caps it at the job's threads. |
| `waits`, `thread_times` | another pattern of work | They only divide up the kernel's count, and shape the job's own placement. |
| `spun_ns`, `progress` | anything | They are only shown. |
| `mail_bytes` | more or less mail | It keeps only room that it pays for, and is otherwise believed as far as the kernel agrees. |
| `mappings`, `mapped_threads`, `lacks_runners` | a worker that is full or unfit | Own job, which is not given more threads there. |
| the ring for mail | counts and the door | Own mail. |

A liar could keep its own threads on a node that was being drained, by refusing them everywhere else. [They are now suspended](full-workers-block-a-drain.md).

**Cost.** None. No format changed.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.
