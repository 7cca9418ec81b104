# Programs that are linked at fixed addresses

## The problem

Debian's Python and gcc are linked at 0x400000, and were refused. Python is the first thing that many users try. A job's threads on a
node share one process, and only one of them can have that address.

## The options

Only the last was built.

| option | why not, or why |
|---|---|
| Relocate the program | It has no relocations, and an address cannot be told from a number. |
| Threads take turns in the range, as forks do | A job could use only one core of each node. |
| Several workers for a job, each known to the node | Shares, room for mail, stalls, caches and reports all count by job. Each would have to divide and add up again, on every job's path. |
| A process for each core, with turns inside each | It needs both mechanisms, and moves between the processes to balance them. |
| **One worker, with a process for each thread** | The kernel balances them. The node's handle adds up their loads, so nothing above it changed. |

| question | chosen | rejected |
|---|---|---|
| Which jobs? | Those whose command, interpreter or `--with` is such a program. An empty input marks them, so the catalog is unchanged. | Marking any image that holds one would slow jobs that never execute it. Finding out at `execve` would cost each thread a restore. |
| How do its pages move? | The node scans the low range as one more extent. Only what programs have needed is mapped, so a wild pointer still faults. | Copying the range into the thread's extents at each capture would lose pre-copying, which matters for Fortran's static arrays. |
| Two in one thread? | They take turns in that range alone, with the snapshots that forks use. | Exchanging the whole process would move its heap at each 64 KiB of a pipe. |
| CPU | All processes get one rate, the max-min level of their recent demands. | A bucket in each, charged with the use of all, would let one that is ahead starve the others. |
| Room for mail | One count, in the first process's page. | Counts that the node copied round would let each process take the whole room between two looks. |
| The cache of code | One for all, with no huge pages. | A process that freed a block of another's huge page would leave zeros there. A cache for each costs 15 to 23 MiB for each Python with numpy, which nodes without userfaultfd do pay. |
| Python's modules | Those that `import` statements lead to, by whole packages. | All installed packages were 1.4 GB in 64,708 files on the test machine. With numpy the upload is 134 MB. Asking the interpreter would run the user's code at submission. |

## What failed

- Each task of an array delivered its own `__pycache__`, under a clashing name. So `run` now sets `PYTHONDONTWRITEBYTECODE`.

## The figures

They are single runs on a 32-core virtual machine at a load of 200 or more. The shares had four cores set aside.

| threads at a fixed address | node's CPUs | CPUs used alone | beside another tenant's PIE, and that |
|---|---|---|---|
| 3 that compute | 3 | 3.00 | 1.49, 1.50 |
| 40 that compute | 3 | 3.01 | 1.49, 1.50 |
| 12 that nap | 3 | 2.97 | 1.47, 1.48 |
| 40 that compute | all 4 | 3.96 | 1.89, 1.92 |

A process holds 2 MiB with Python's image, and is charged 8, which leaves room for a larger manifest. 300 trivial ranks took 2.1 s on two nodes.
With its files cached, `python3 -c 'import numpy'` took 0.7 s. 16,000 short messages round a ring of eight ranks took 3.6 s, against 0.74 s for a PIE.

## What is left

- Such workers have no direct links.
- A PIE's worker is still one process, so `vm.max_map_count` still bounds its threads. It could start another when one is full.
- Where the kernel keeps shares, it divides a tenant's own part by runners, so such a job may get more than that tenant's other jobs.
