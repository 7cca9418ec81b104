# Storm control, and the cost of a byte

All figures are from `cargo bench -p tidewater-transport --bench link`, on a 32-core VM that was shared
and very busy (load average 20 to 160). Even a quiet link's p99 wandered between 0.1 and 2 ms for that
reason. Each cell is one 3 s run.

## The problem

Ten namespaces on a bridge, each shaped by `tbf` both ways, as the harness does it. A bystander calls
the busiest machine once a millisecond. With plain TCP (BBR, this kernel's default), eight streams into
or out of one machine put **8 to 10 ms** in front of every small message at 1 Gbit/s. That is what a
heartbeat, a log append or another tenant's halo would wait, twice for a logged send. TCP also shares
by connection: a background checkpoint got the same 19% as a move.

## Rates, not credits

The obvious design has receivers grant bytes, and keeps what is granted but not yet received below one
millisecond of link: 125 KB at 1 Gbit/s. It was not built. It needs a thread at each end to wake within
that millisecond, for ever, on machines whose cores are all busy by design. A late thread either empties
the link or releases a burst.

So receivers grant *rates*, and the kernel spaces the packets (`SO_MAX_PACING_RATE`). A thread has only
to refill a socket within 12 ms. Each end offers a flow what it would get if the other end were no limit,
by class, then tenant weight, then stream, and the flow takes the lesser. A unit test runs that
bargaining on 500 random clusters, and checks that it ends with every flow held back by a full link.

| link | pattern | payload, on | off | bystander p50 / p99 ms, on | off | quiet p99 |
|---|---|---|---|---|---|---|
| 1 Gbit/s | one stream | 92.6% | 95.3% | 0.05 / 0.61 | 0.54 / 2.25 | 1.12 |
| | 8 to one | 93.5% | 95.4% | 0.07 / 0.65 | 7.67 / 9.39 | 0.80 |
| | one to 8 | 93.4% | 95.5% | 0.07 / 0.84 | 10.10 / 14.85 | 0.78 |
| | 4 to 3, short streams | 93.1% | 95.4% | 0.06 / 0.78 | 6.11 / 8.84 | 0.60 |
| | 4 in and 4 out | 93.4% | 95.3% | 0.07 / 0.92 | 6.81 / 9.36 | 1.17 |
| | a slow reader beside a fast one | 88.8% | 95.4% | 0.06 / 0.28 | 2.20 / 4.37 | 1.12 |
| 10 Gbit/s | 8 to one | 93.5% | 95.5% | 0.06 / 0.38 | 3.30 / 8.91 | 0.14 |
| | one to 8 | 93.4% | 95.4% | 0.07 / 0.44 | 1.95 / 7.63 | 0.17 |
| | 4 to 3, short streams, load 35 | 92.9% | | 0.13 / 0.90 | | 0.31 |
| | the same, load 82 | 72.7% | 66.5% | 0.13 / 8.07 | 0.26 / 17.01 | 0.21 |

Two moves of a tenant of weight 1, one move of weight 3, a checkpoint and a background stream got 11, 11,
64, 7 and 1% of a link. Without storm control each got 19 or 20%.

The price is two points of throughput. Most of that is deliberate: rates count Ethernet's preamble,
checksum and gap, which a real link charges for and `tbf` does not. At 1 Gbit/s it also costs CPU, 2.5 to
4.2 s per GB against 1.5 to 2.4 (both ends, the kernel and the bystander), since bursts are cut to 16 KB.
At 10 Gbit/s it saved CPU: 1.0 against 1.4.

The last row misses the target. The machine had no cores to give, with or without pacing. It may also
show a real weakness: a receiver grants a newcomer its rate without waiting for the others to slow down,
so a sender whose background thread is starved overruns the link for that long.

## What it buys in a spike

`spike-cold` cut down to fit an idle 8-core VM: six nodes of one CPU at 1 Gbit/s, and a borrower of 500 threads that goes
down to two of them. Three seeds, with and without `--node-arg=--no-storm-control` in turn.

| | on | off |
|---|---|---|
| bystander p99 in the handover, ms | **4.5, 6.0, 5.2** | 122, 64, 15 |
| the same for logged sends | **16, 17, 13** | 34, 31, 38 |
| pauses of threads up to 8 MiB, p99 ms | **17, 17, 16** | 97, 57, 61 |
| borrower packed, s | 11.4, 12.2, 9.6 | 10.5, 9.2, 8.8 |
| first thread landed, s | 4.0, 3.9, 1.3 | 1.8, 1.3, 1.0 |

It buys short queues, and costs some time. In the first two pairs the wave also began over 2 s later with it on, which was not
traced; from the first landing to the last it was no slower. The third pair, which began alike, moved 3% more bytes in 9% more time.
The bystander's figure *before* the spike was 113 to 243 ms in all six runs, with the links idle, so the worst figures
on the right may not be all the links' doing.

## Finishing together

A link was divided equally among a tenant's streams, so in a full cold spike the small lots ended after 10 to 12 s and the
largest after 15.3, when its destination had had 13.4 s of bytes. A stream now tells the pacer how much it has left, and is weighed by that, within
a factor of three so that no small thread's pause grows long. `micro-wave` has only two busy links, which were full already:
16.3, 15.6 and 16.4 s against 16.6, 15.7 and 16.5, or 1.09 times the floor. **Its gain on many links has not been measured alone.**

## Does the node keep mail waiting?

Every task of the session's thread was timed through a scaled spike. About a thousand took over 0.7 ms, and up to 11, but they
had used only a twentieth of that time as CPU, and tasks that take no lock were among them: the thread had lost its core.
So nothing was moved off it. The one long call is starting a worker, 0.55 ms. In a full *warm* spike the bystander's p99 was
still 12.6 ms, on sources as on destinations, while the nodes themselves took eight cores beside the tenants' 24, of 32.

## Wrong guesses

- **"A flow that sends less than its rate should be held to what it sends."** That frees its share for
  others, but it also throttled a lone flow after each hiccup: one stream filled 92.0% of 1 Gbit/s, and a
  slow reader beside a fast one 85.6%. Now the guess binds only while another flow wants the rest, and
  looks at 25 ms instead of 10. That gave 93.0% and 88.9%.
- **"That is why one stream fills only 85% of 10 Gbit/s."** It stayed at 84%. At that rate a burst is due
  every 52 µs, and the kernel seems to forgive a late timer only in part. Letting a fast flow make up
  0.6 ms of arrears gave 90.4, 90.9 and 91.5% against 87.3, 86.1 and 82.4%, in alternating runs. Several
  streams on the link have no such trouble.

## When the link's speed is not known

Eight streams to one machine at 1 Gbit/s, and one stream on loopback (the middle of three runs):

| | bystander p50 | loopback GB/s |
|---|---|---|
| BBR | 7.7 ms | 2.0 |
| BBR, at most 512 KiB unsent | 7.7 ms | 2.4 |
| Cubic | 20.4 ms | 3.0 |
| Cubic, at most 512 KiB unsent | 20.4 ms | 3.1 |
| Cubic, send buffer of 512 KiB | 20.5 ms | 3.5 |
| Cubic, send buffer of 128 KiB | 14.4 ms | 2.4 |

Small buffers do next to nothing: the queue is in front of the link, and eight small windows still fill
it. So between machines a stream asks for BBR, within one it asks for Cubic, and both hold at most
512 KiB unsent. There are no priorities in this mode. Nodes now [measure their links](#measuring-the-link) to get out of it. Nor does storm control
know of a bottleneck between two links, such as a rack's uplink; there TCP's own control takes over.

## Measuring the link

A node that is not told its link's speed sends filler to up to four others at once for 200 ms, when none of them has a stream open.
It does so three times and takes the best. Eight nodes that started together, on links shaped by `tbf`, on a busy machine:

| shaped to, Mbit/s | measured | seconds until all eight knew |
|---|---|---|
| 200 | 200 to 207 | 9 |
| 1,000 | 1,000 to 1,004 | 7 |
| 10,000 | 9,996 to 10,086 | 9 |

Those figures were taken with a margin of 1.5%, which has since been raised to 2%. A low figure would throttle every later move, so a
probe counts only if its sockets stayed full, its readers kept their windows open, and its two halves agreed. Where processors
are slower than the link there is no figure, and no queue to prevent either.

Two other ways were dropped on paper. The driver's own figure (`/sys/class/net`) is absent on virtio, and knows nothing of a cloud's
caps. Learning the speed from real moves, as BBR does, cannot tell which end of a single stream is the slow one, and learns only
during the first handover, which is when it is needed.

## Tenants before classes

A link was first divided by class, so one tenant's moves left another's waited-for checkpoint 7% of it. Worse, a *background*
checkpoint got 1%, and could become something to wait for: a thread that calls `checkpoint()` waits for the one under way to end, and
no log is appended while a checkpoint is changing its holders. Now the foreground is divided among tenants first, and a background
stream joins the foreground as soon as a thread waits for it. Strict priority for waited-for checkpoints was not chosen, since a tenant
that checkpoints without pause could then hold off a handover. A tenant with no checkpoint under way also starts one at once, where it used to wait
for up to 2 s while another held every writer.

## The cost of a byte

| one stream on loopback, three runs | GB/s | CPU s per GB, both ends |
|---|---|---|
| plain TCP | 2.7 to 4.3 | 0.19 to 0.36 |
| rustls's own stream | 2.0 to 2.5 | 0.71 to 0.78 |
| bulk stream | 2.7 to 3.1 | 0.56 to 0.60 |

rustls does the handshake and the key schedule, and then hands over its keys as it would to a kernel
with TLS offload, which this one lacks. Records are sealed and opened in place, 256 KiB to a system
call. That saves a fifth of the CPU. It also gives two halves that share no lock, which a stream with a
reading and a writing thread needs. The risk is some 200 lines of record layer of our own, so a test
runs them against rustls's, across changes of key. In a profile of this benchmark AES-GCM was 17% and
`memmove` 4%; the kernel was most of the rest, so there is little left to take.

A notice there and back takes 13 µs at the median, against 5.5 µs for plain TCP. The task that owns a
connection runs on the caller's own runtime, so a message crosses no thread.
