# The queue and arrays

## The problem

A job that did not fit was refused, so a batch needed a script that retried. The target was an array of 100,000 trivial tasks on 16 nodes,
accepted within 1 s and run at 1,000 a second, with no decision over 50 ms.

## What a task is

Only the last of these was built.

| design | verdict |
|---|---|
| A job for each task, from submission until it is forgotten | Submitting writes 200,000 records in one decision, and a dozen chores that walk all jobs slow down for two weeks. |
| A thread of one job | It needs no worker of its own, so it is the fastest. But a task could have no ranks, would share addresses with the others, and each ending would have to be rewritten to fail one by one. |
| **A job while it runs, and then 50 bytes of its array's** | Nodes, recovery and suspension know nothing of arrays. Each task pays for a worker. |

Tasks write to their array's output. A segment each would be 100,000 files, each synced by itself, and named in every sweep.
Ended tasks are saved 32 to a record, so `rm` deletes 3,125 keys and not 100,000.

## The order

No job says how long it will run, so backfilling by time is not possible. These were weighed on paper.

| rule | verdict |
|---|---|
| Start whatever fits | A large job starves. |
| Strictly in order | One tenant's job that needs the whole cluster stops every queue for as long as any long job runs. |
| Overtaking until a timer runs out | The same, later. |
| **Overtakers may hold only what the waiting job leaves over** | It starts when the jobs that it found have ended. Other tenants are bound only while it would fit without them. |

At first its own tenant and the others each had that much to overtake in. A property test found the job that starved between the two.

CPU is shared and not reserved, so something else must bound the tasks that run at once. One for each CPU leaves a cluster idle if tasks sleep, or spend
their lives being started. So each counts for the CPU that it is seen to want, and at least a sixteenth.

`--reserve` only raises what a thread is charged from birth, which admission, placement and restores already respect.

## The rate

`tests/cases/queue/many-trivial-tasks.py` measures it. In these runs 16 nodes and one controller shared 16 cores, on a machine whose other 16 were
crowded by builds. Each row is three runs of 10,000 tasks, taken in turn with the other's.

| with | tasks a second | CPU for each task: worker, node, controller | longest decision |
|---|---|---|---|
| Sixteen short tasks for each CPU | 961 to 997 | 11.7, 2.8, 0.8 ms | 18 to 43 ms |
| Eight, and no search for `rdtsc` if a sibling's worker has made it | 928 to 1,002 | 10.5, 3.3, 0.9 ms | 13 to 15 ms |

The two changes were not measured apart. One run of 100,000 with the second gave 881 a second, and 22 ms. Tasks that each print a line ran at 802 with the first.

The cores are the limit, since 15 ms on 16 of them allow 1,070 a second. A worker's start has no single cause: of a node's samples, loading the binary took 9%,
answering CPUID 12%, and page faults in the worker's first thread 20%. The leader's limit is near: it spends 0.5 ms on each task, in which the
survey that places it is the largest part, and starts none while it plans. With fewer tasks at once it planned 130 times a second, so a short task no longer
asks for a plan. That was not measured. To go much faster, tasks would have to share workers and surveys.
