# What it costs to start a task

**The problem.** A task that does nothing takes 15 to 19 ms of CPU, and the target is 3. **It was missed:** a static program now takes about 13 on its node, and a stock one 22.

## Where it goes

`perf` on arrays of tasks, four at a time, on two nodes of 2 CPUs in a crowded virtual machine. These are ms of a worker's 10 or so, before the changes.

| part | ms | now |
|---|---|---|
| `execve`, 48,000 relocations, and glibc's own CPUIDs | 2.2 | as before |
| Searching the program for `rdtsc`, with the decoder's tables | about 1 | once for each copy of the program on a node |
| Asking the processor for the program's CPUIDs, with faults turned off and on for each | 0.7 | once for each node |
| The 44 traps of those CPUIDs | 0.7 | as before |
| Compiling the seccomp filter | 0.4 | as before |
| Checking the program's blocks into the cache | 0.5 to 1.3 | as before |
| Each runner, of which a worker has one for each core of its node | 0.26 | as before, so 16 cores add 3.7 ms |
| Decoding the view, for a program that has one | 3.3 for `/bin/true` | as before; 0.3.0 had no view |

The node's 3.3 ms and the controller's have no function over 0.4 ms.

A worker reports its search before it runs any of a tenant's code, over a socket that it then closes. So the node can believe it for other jobs, where the shared page was believed only within one array.

| ms of the worker's CPU, three runs in turn | 0.3.0 | before | after |
|---|---|---|---|
| an empty static program | 11.6, 11.7, 13.0 | 11.8, 15.4, 11.7 | 9.0, 10.2, 9.5 |
| `synthetic`, which prints | 14.4, 15.6, 16.0 | 13.7, 14.6, 12.2 | 13.1, 14.0, 11.4 |
| `/bin/true` | 14.0, 17.3, 13.7 | 18.1, 19.5, 16.6 | 16.3, 18.9, 15.2 |

The two changes were told apart only by the profile. `/bin/true` is never searched, so its row is the gain of the CPUIDs alone.

## The waits

A job of 50 ms that prints two lines, in ms, from a trace on a quiet disk:

| step | ms |
|---|---|
| admission, with one commit | 3.8 |
| the worker starts | 5.4 |
| the first line is stored, with four syncs and a commit | 5.7 |
| the second line, which waited for the first | 3.4 |
| the exit is committed | 1.9 |
| the node lets go, and the success is committed | 4.5 |

A thread that has logged anything waits for its log and for a commit of its holders too. The first grant to a tenant with a quota waits for a commit of its bound.

A submission made five decisions, and each waited for whatever others had left unsaved. Now only the admission waits, and an error. A job's first output waited once in the same way.
That gains only while the catalog is busy, and it was not measured so. In `job-start-and-exit`, shortened four times, `net_error` was 0.42, 0.37 and 0.29 under 0.3.0, and 0.28, 0.38 and 0.43 after. To pass, all these steps together could take 5.5 ms.

## Not built

| option | why not |
|---|---|
| Workers that are started ahead | They save 3 of those 25 ms, and no CPU. |
| A parent process that forks workers | It would save the first row, less the fork: a tenth of a task's cost. All that watches a node takes each of its children for a job's worker. |
| Starting runners when they are needed | The sandbox would have to allow `clone`. Nothing shows whether a Rust program can spawn, so a job cannot be given fewer. |
| Decoding the view by folders | A program's own libraries lie in the largest ones. It needs a format that can be searched in place. |
| Syncing a new segment and its spare page side by side | In a trial outside the product it took 3.05 ms, and one after the other 2.59. |
| Committing the success with the last exit | It saves one commit in six, but a job would succeed while its worker lived. |

Only a worker that runs an array's tasks one after another could come near 3 ms, since a thread's birth there takes 0.3. One task could then reach the next.
