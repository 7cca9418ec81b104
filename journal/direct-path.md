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

## The design

**A link is only a short cut.** Mailboxes already number, fence and repeat their packets, so nothing about P3 changed. A worker learns a route from its node or from a packet. A worker
that gets mail for a thread that it lacks says so, and passes the packet to its node. A link is dialled after 32 packets, and closed after 30 idle seconds.

**The workers encrypt for themselves.** Handing over the TLS session would have put rustls's state inside the sandbox, and kernel TLS is not on every machine. So the handshake carries a fresh secret.

**A socket is a new power.** `sendto` with `MSG_FASTOPEN` can connect a socket that has been disconnected, so seccomp now allows it only without an address. The node ends a link by disconnecting its
own descriptor, which also frees the buffers that a hostile worker could otherwise hoard.

**Who reads.** The first runner polls the links wherever it polled the node's ring, so a rank that spins for its neighbour wakes nobody. When that runner sleeps, the control thread watches instead, which costs a second
wake-up. Letting the runner sleep on the links themselves would save it, and is not built.

**Not built:** shared memory between nodes that declare the same machine, and collectives that know where the ranks are. Ranks in one worker never used the network.

## Collectives

A long all-reduce now halves its data at each step and gathers the results, with the same brackets as before, so sums did not change. A long all-gather goes round a ring, straight between the program's
buffers. A long broadcast among more than four ranks is scattered and then goes round the ring.

## Checkpoints of a large, hot heap

With heaps of 200 MiB and links of 1 Gbit/s, each checkpoint stalled the solver for **2.1 s**. Only 128 MiB was buffered, and the rest crossed the network, in the background class, while the rank stood still. The buffer now takes up to a quarter of
the node's memory if that is free, and is faulted in beforehand. The longest stall was then **0.24 s**. `cargo xtask bench micro-coupled-stall` measures it. A heap that does not fit still stalls, though its bytes now go ahead of background work.

## Moves

While one rank of a solver is stalled by its move, the others write nothing, so pre-copy takes them for cold and they may stall the job again in turn. Ranks of a job that recovers as a whole now skip pre-copy and go at once, by post-copy.
Ranks that share a link still take turns on it, which costs the job the same. `cargo xtask bench micro-coupled-move` measures it.
