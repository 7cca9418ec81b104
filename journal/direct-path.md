# The direct path, and what else a solver needed

Two workers of one job that exchange much mail now get a TCP connection of their own. With [job-wide recovery](job-recovery.md), that took a round trip of 8 bytes from 3
times Open MPI's to about 1.3, and one of 1 MiB from 26 times to about 3. What is left is mostly encryption. Long collectives, the buffer of a checkpoint and the moves of a coupled job were changed too.

## The problem

Each packet went from a worker to its node, to the other node, and to the other worker. That is three sockets, and for a long message eight copies.

Microseconds, with four ranks of 4 MiB, a node for each, and a checkpoint every 2 s. One run each, on eight cores of a busy machine.

| | Open MPI over TCP | c28b9be | recovering as a whole | and direct, with the new collectives |
|---|---|---|---|---|
| solver, halos of 8 KiB | 879 | 1,282 | 1,099 | 963 |
| and it reads the clock | 861 | 2,410 | 1,131 | 974 |
| and halos of 512 KiB | 1,037 | 9,300 | 2,393 | 1,471 |
| round trip of 8 bytes | 11.9 | 36.4 | 39.1 | 15.0 |
| round trip of 1 MiB | 293 to 428 | 11,248 | 3,517 | 975 |
| all-to-all of 1 MiB | 1,176 | 38,153 | 9,033 | 2,967 |
| all-reduce of 1 MiB | 638 | | 6,227 | 1,332 |
| all-gather of 256 KiB | 358 | | 2,798 | 644 |

In a profile of the long round trip, AES-GCM took about 130 µs for each MiB at each end. Copies took a third of that, the kernel's copies a fifth, and the stream's hash a sixth.

## Beside Open MPI

Three runs in turn with Open MPI over TCP in an idle sandbox of 32 virtual cores, at `9f90691`, with a node for each rank and a checkpoint every 2.5 s. Each cell is the
range of microseconds for a step. The solver is `scenarios/peers/solver.c` with 18 MiB a rank.

| | Tidewater | Open MPI | worst ratio | target |
|---|---|---|---|---|
| 4 ranks, halos of 8 KiB | 4,214 to 4,442 | 3,837 to 3,985 | 1.11 | 1.15 |
| and it reads the clock | 4,239 to 4,421 | 3,876 to 4,047 | 1.11 | 1.15 |
| and halos of 512 KiB | 5,140 to 5,305 | 4,157 to 4,327 | **1.25** | 1.15 |
| 16 ranks, halos of 8 KiB | 7,985 to 9,521 | 5,454 to 6,069 | **1.57** | 1.15 |
| and it reads the clock | 8,807 to 10,274 | 6,184 to 6,899 | **1.49** | 1.15 |
| and halos of 512 KiB | 10,166 to 10,493 | 6,493 to 7,169 | **1.57** | 1.15 |
| round trip of 8 bytes | 23.0 to 25.3 | 17.6 to 18.6 | 1.38 | 2 |
| the same by wildcard receives | 22.2 to 28.7 | 17.9 to 21.3 | **1.25** of our own named trip (0.95 and 1.05 in the others) | 1.2 |
| round trip of 1 MiB | 1,338 to 1,425 | 383 to 679 | **3.6** (2.0 and 2.1 in the others) | 3 |

Wide halos miss by about what it costs to encrypt, decrypt, hash and copy them. [past-results.md](past-results.md#coupled-jobs) has newer figures, and the other targets.

**Sixteen ranks.** I guessed at the checkpoints, but seven ranks on eight cores were as slow with none. A profile showed the cores a third idle, and each runner spread over all of them. A runner spun only in
proportion to the work since its *last* wait, so the later waits of a reduction got 300 µs, missed, and turned spinning off. Each sleep then cost two wake-ups, often onto a neighbour's core. A runner now spins in
proportion to its whole step, and soon tries again after a miss. The idle time beyond the spare core fell from 28% to 7%, and a step from between 7.1 and 8.3 ms to between 5.7 and 7.5, against Open MPI's 3.9 to 5.5, on a busy
machine. [Later measurements](coupled-targets.md) found that the spinning was still off most of the time.

## The design

**A link is only a short cut.** Mailboxes already number, fence and repeat their packets, so nothing about P3 changed. A worker learns a route from its node or from a packet. A worker
that gets mail for a thread that it lacks says so, and passes the packet to its node. A link is dialled after 32 packets, and closed after 30 idle seconds.

**The workers encrypt for themselves.** Handing over the TLS session would have put rustls's state inside the sandbox, and kernel TLS is not on every machine. So the handshake carries a fresh secret.

**A socket is a new power.** `sendto` with `MSG_FASTOPEN` can connect a socket that has been disconnected, so seccomp now allows it only without an address. The node ends a link by disconnecting its
own descriptor, which also frees the buffers that a hostile worker could otherwise hoard.

**Who reads.** The first runner polls the links wherever it polled the node's ring, so a rank that spins for its neighbour wakes nobody. When that runner sleeps, the control thread watches instead, which costs a second
wake-up. Letting the runner sleep on the links themselves would save it, and is not built.

## Through memory

Two nodes that declare the same machine add two rings of 256 KiB to a link. Frames in them are not encrypted, since only the two workers map them. The socket stays: it wakes a worker that is
not polling, and resetting it still ends the link, so fencing did not change. Microseconds for a round trip, as medians of three runs on an idle VM (`cargo xtask bench peers-one-machine`):

| | through memory | through the socket | Open MPI over TCP |
|---|---|---|---|
| 8 bytes | 6.0 | 16.4 | 9.7 to 13.1 |
| 1 MiB | 391 | 763 | 252 to 314 |

- **A socket cannot pass the memory,** since nodes may be in different network namespaces. The other node opens it through `/proc`, and checks its random name. If it cannot, the link is an ordinary one.
- **A worker could hoard it.** Pages of a shared mapping can be hidden from the worker's own count. Asking it to unmap proves nothing, so the nodes truncate the file five seconds after the link ends, and a seal
  stops it from growing again. An honest worker that was stopped for all that time may die of it, which costs a restore.
- A pair of Unix sockets would have needed neither, but costs two system calls for each message. It was not built.

## Collectives

A long all-reduce now halves its data at each step and gathers the results, with the same brackets as before, so sums did not change. A long all-gather goes round a ring, straight between the program's
buffers. A long broadcast among more than four ranks is scattered and then goes round the ring.

**Where the ranks are.** Ranks move, so they ask their machine's number once in 256 collectives and gather the answers. One leader on each machine then does the crossing. A leader that summed its own
ranks first would make results depend on the placement. So for a short all-reduce the leaders gather every operand, and each applies the usual brackets. A long one has no such way, and is unchanged.

Microseconds for 16 ranks on four nodes of 1 Gbit/s, on a VM of 8 cores (`cargo xtask bench micro-collectives`). There is one run from before, and two from after.

| | four in a row, before | after | dealt out in turn, before | after |
|---|---|---|---|---|
| all-reduce, 8 bytes | 299 | 139, 142 | 338 | 111, 127 |
| all-gather, 8 bytes | 393 | 168, 125 | 320 | 110, 136 |
| broadcast, 8 KiB | 124 | 120, 82 | 212 | 81, 125 |
| all-gather, 64 KiB | 8,297 | 8,658, 8,654 | 37,926 | 11,181, 9,396 |
| broadcast, 1 MiB | 17,339 | 21,293, 15,172 | 38,957 | 23,283, 16,868 |
| all-reduce, 1 MiB | 14,441 | 15,585, 13,639 | 64,628 | 63,898, 64,093 |

In the first of the two, leaders broadcast by a tree, whose root sends everything twice. They now scatter it.

## Checkpoints of a large, hot heap

With heaps of 200 MiB and links of 1 Gbit/s, each checkpoint stalled the solver for **2.1 s**. Only 128 MiB was buffered, and the rest crossed the network, in the background class, while the rank stood still. The buffer now takes up to a quarter of
the node's memory if that is free, and is faulted in beforehand. The longest stall was then **0.24 s**. `cargo xtask bench micro-coupled-stall` measures it. A heap that does not fit still stalls, though its bytes now go ahead of background work.

## Moves

While one rank of a solver is stalled by its move, the others write nothing, so pre-copy takes them for cold and they may stall the job again in turn. Ranks of a job that recovers as a whole now skip pre-copy and go at once, by post-copy.
Ranks that share a link still take turns on it, which costs the job the same. 
With ranks of 50 MiB and links of 1 Gbit/s, the job lost 491 ms where a link's transfer takes 419, and 912 ms where it takes 839 (one run of `cargo xtask bench micro-coupled-move`). With two ranks to a link, pre-copy had done about as
well, at 937 ms, so the gain is not shown. The planner prices a coupled job's further moves as free while one already pauses it, so it orders them in one plan.
When four nodes were drained at once, the job lost 457 to 498 ms with four ranks and 492 to 505 ms with sixteen, where the busiest link takes 419 and 403.
