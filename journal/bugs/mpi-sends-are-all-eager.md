# Right MPI programs hung or ran out of memory, because every send was eager

**How it showed.** A rank that collected from the others in order stood still, once those whose turn had not come had filled the room for mail. Two ranks that traded more
than that room by `Sendrecv`, `Alltoall` or `Isend` both blocked. A consumer that polled between blocks took all that its producer sent into its heap, and died.

**Found by.** The independent audit of effc595, which came before these fixes.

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
Microseconds for a message between two nodes on one busy machine, the best of five, before and after the fix, run side by side:

| | 8 B | 4 KiB | 64 KiB | 128 KiB | 256 KiB | 1 MiB | 16 MiB |
|---|---|---|---|---|---|---|---|
| ping-pong, one way | 13, 14 | 16, 17 | 60, 62 | 86, 112 | 151, 201 | 442, 604 | 7,145, 7,769 |
| a stream | 1.9, 2.3 | 3.7, 7.7 | 35, 36 | 57, 63 | 109, 163 | 419, 519 | 7,059, 7,882 |
| ping-pong, `--recovery thread` | 17, 13 | 24, 20 | 105, 137 | 232, 238 | 370, 6,025 | 1,030, 6,117 | 27,671, 38,081 |
| a stream, `--recovery thread` | 1.8, 4.5 | 8, 31 | 77, 313 | 181, 789 | 323, 1,459 | 1,357, 2,166 | 25,487, 18,131 |

Jobs of more than 128 ranks recover thread by thread too.

**What is left.** Mail still needs some room. 64 ranks that each sent 128 KiB to every other at once finished with 8 MiB of quota to spare for each, but not with 2 MiB (`short-sends-to-everyone.py`).

The frames between ranks changed. They are private to the library, which is linked into each program, so only `UNTIL_STALLED` changed a format: a thread's record has one more flag.

**Two bugs that the fix brought** (`sends-make-progress.py`). A rank that called nothing but `MPI_Bsend` never answered its receiver, and kept every copy until it died. That call
now reads what has come, and waits while the copies would take more than the attached buffer, which a right program never asks for. And sends that were only polled could fill the
reserve, so that a later one hung although its receive was posted. The reserve now grows by 16 kB for each second that a send has waited. Such a send may take a minute.

**An attempt at `short-sends-to-everyone.py`.** A rank that awaited over 2 MiB of short messages was made to offer its own instead of sending them, and to ask for 512 KiB at a time from all its senders
together. Its mail then needed under 1 MiB. But the offers took a little heap, and a thread whose heap grows is charged an eighth ahead, which is 2 MiB for these ranks. That used up the quota, so the job
still stood still, or a rank's `malloc` failed. With 3 MiB to spare for each rank the job finished with or without the change. The change would also have added round trips to every wide exchange, so it was not kept.
A fix needs threads to give back what they were charged ahead when their tenant is short. That changes when a thread's charge falls, which its replay must repeat.
