# Right MPI programs hung or ran out of memory, because every send was eager

**How it showed.** A rank that collected from the others in order stood still, once those whose turn had not come had filled the room for mail. Two ranks that traded more
than that room by `Sendrecv`, `Alltoall` or `Isend` both blocked. A consumer that polled between blocks took all that its producer sent into its heap, and died.

**Cause.** A send pushed its whole message into the worker's mail, whatever the receiver was doing, and a rank that was blocked there never received.

**Fix.** The library has flow control of its own (`engine/flow.rs`). A short message goes at once while its receiver's window has room, and the room comes back when it is
received, not when it is read. Any other message is only offered. Its receiver asks for it part by part once a receive has matched it, and every wait answers such requests.
The collectives send and receive at the same time, gather and scatter long blocks directly, and reduce long operands in segments, so that none needs a copy of its data.

Listening to anyone is logged, so a wait does that only while another rank may need an answer (`engine/progress.rs`). A rank with a few short receives posted does not listen.
Their senders have a reserve beyond the window, which is what keeps MPI's rule of progress.

Programs that count on buffering ran before, though the standard does not promise it. `engine/stall.rs` keeps them running. It chases cycles of sends, and otherwise waits until
the whole job has stood still for a while. For that a receive may have the timeout `UNTIL_STALLED`, which the SDK uses too. Such a wait does not hide a stall, as any other timeout would.

**Tests.** In `tests/cases/mpi`: `collecting-in-order-hangs.py`, `exchange-deadlocks-on-mail-room.py`, `polling-swallows-the-producer.py`, `long-calls-fit-the-quota.py` and
`sends-that-need-buffering.py`. `tests/programs/mpi/mixed.c` draws random traffic, and is compared with Open MPI and run under moves and crashes.

**Cost.** A long message takes one more round trip, and moves only while its sender is in an MPI call. With `--recovery thread` it also waits for the log.
Microseconds for one way of a ping-pong between two nodes on one busy machine, the best of five:

| bytes | 8 | 4 KiB | 64 KiB | 128 KiB | 256 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|---|---|---|
| before | 32 | 18 | 67 | 109 | 271 | 1,047 | 9,997 |
| after | 11 | 14 | 57 | 96 | 174 | 458 | 6,893 |
| before, `--recovery thread` | 17 | 24 | 157 | 210 | 753 | 1,694 | 48,676 |
| after, `--recovery thread` | 11 | 17 | 114 | 211 | 3,968 | 4,104 | 22,649 |

The frames between ranks changed. They are private to the library, which is linked into each program, so only `UNTIL_STALLED` changed a format: a thread's record has one more flag.
