# Limits of programs

Three things were listed as wrong answers that follow from what a job is. This is the argument for each. [PROMISES.md](../docs/PROMISES.md#where-the-promises-end) states them, and a case asserts each.

## A pointer that is aimed at another rank

A rank that is sent another's address, and follows it, reads that rank's memory if the two are on one node. As processes, it would fault, or read whatever it has at that address itself.
Such a program is wrong on Linux too, and no right one can tell.

The processor checks an access against the page tables and the protection keys, and nothing else. So the two ranks need different tables or different keys.

| option | why not |
|---|---|
| a process for each thread | It exists, for [programs at fixed addresses](fixed-addresses.md), and there the pointer faults. It costs 8 MiB a thread, holds 512 threads on a node, and makes messages five times as slow. Jobs of 200,000 threads would be refused. |
| protection keys | There are 16, for thousands of threads, and the test machines have none. Sharing them means changing the key of all of a thread's pages at a switch. |
| `mprotect` at each switch | Runners run a job's threads at once, on the same tables. |
| fail the job | That needs the same check. |

So it is a cost, and no impossibility: the first option ends it. But that gives up threads, for every job, to stop programs that are wrong on Linux too. What can be done is done: homes lie terabytes apart and at random, so only an address that was passed on purpose hits. Jobs never share a process.
`aimed-pointers-do-not-fault.py` asserts both outcomes.

## Unmapped memory past 8,000 holes

A run of addresses faults if it has a mapping of its own, or a marker in each of its pages' table entries. Linux gives a process 65,530 mappings, and all of a job's threads on a node share those. They need them first for themselves.

Markers (`MADV_GUARD_INSTALL`) take no mapping, but 4 KiB of tables for each 2 MiB: 89 ms and 14 MiB for one home of 7 GiB. So they now serve runs of up to 2 MiB, which need no table but their neighbours', and only once half of the
8,000 fences are used. That keeps the rest for large runs. In 0.3.0, 7,999 of 30,000 holes faulted. Now all do, also after a move (`many-holes-in-memory-fault.py`).
A marker looks like a swapped page to the node's scans, which would try to copy it. Linux tells the two apart from 6.15 on, so older kernels get none.

Long holes were first called a limit, on the argument that failing the job would fail every large right one. A review found that this is only a cost, and the argument mixed two things. Nearly all the long runs of a large job
are addresses that its threads have yet to use, one or two for each. Runs that a program has unmapped are few. So those of over 2 MiB now keep their fences whatever the count, up to half of all mappings. Past that they get markers
if they are at most 64 MiB, and otherwise the job fails with the reason. Before, 7,999 of 10,000 faulted (`long-holes-in-memory-fault.py`). The price is that a right job can fail where its threads have used up a node's mappings and then free large buffers.

Two costs are still not paid on a crowded node. Fencing what threads have yet to use would take a fifth or more of the threads that a node can hold. A record does not say which free addresses were once mapped, so after a move the longest run of each
range passes for unused. And before Linux 6.15, short holes would fail most large jobs, since `malloc` makes them.

## Files that are private to a rank

Under `mpirun` in a shared folder, one rank reads what another wrote. Here it is absent, as under `mpirun` on nodes' own disks. MPI promises neither.

A thread rolls back alone, with its files, and its replay must get the same answers. Another rank's file is then a message in all but name: each `open`, `stat`, `read` and listing would have to be ordered against every other rank's writes, and logged, and the writer
would have to keep what was read until the reader's next checkpoint. That includes the answer "absent", which every program gets many times as it starts. So each such call would need a round trip to whoever orders them, and a cut-off node would stop
them all. That is a cluster file system with a log, and a different product, and not a fix within this one. Failing the job needs the same ordering: only by it could a rank know that a name which it missed had been written before, and not after.
Comparing at the job's end would fail right programs, such as those whose ranks all look for a restart file that rank 0 writes last.

A rank that fails after missing a file is told that it never sees one that another rank wrote. `ranks-share-no-file.py` asserts that.
