# On separate machines

One machine hides a great deal: its nodes share a memory, a disk and a clock, its round trips take microseconds, and each run has a new
cluster. This is what 16 and then 100 two-core VMs showed. [past-results.md](past-results.md#the-spike-on-separate-machines) has every run. Each was made once, on
shared hosts, so only large differences mean anything. Each VM's `/proc` was sampled twice a second.

## What appeared, in order

**1. A warm move lost to the wire.** It packed in 16.7 s against a floor of 13.2, with disks that read 2.6 GB/s. We guessed at the
disks or the links, and it was neither. Receivers landed 120 to 190 MB/s with both cores full. In a profile of one, 27% of the machine was the kernel
clearing fresh pages, which the host takes back whenever they are freed, and a fifth was the tunnel. So the link's [help](warm-moves.md), which assumes that the *disk* is
the limit, was spending the very CPU that was short. It carried half of the bytes.

| 16 VMs, warm | packed, s | sent, GiB | `pause_p99_ms` | bystander p99, ms |
|---|---|---|---|---|
| the link helps whenever it is idle | 16.7 | 4.7 | 461 | 210 |
| it never helps | 13.0 | 0.8 | 100 | 39 |
| it helps unless the readers wait for a core; with even bytes (2), and many other changes | 7.7 | 1.2 | 111 | 56 |

We first tried to tell the two cases apart by timing reads against fills. That failed: on a starved machine reads *look* slow, and took 1.5 to 3.6 times
as long as the fills. The kernel's count of time spent waiting for a core does tell them apart.

**2. Receivers ended in the order of their bytes:** 1.0 GB after 6.4 s, and 1.9 GB after 16.5. The planner took a warm byte to be nearly free, and let warm
destinations take uneven parts. Each node of a retreat is now given its part.

**3. The second spike waited 12.8 s.** Runs followed one another on one cluster, as they never had. A borrower that grows back among restless small tenants
is told to expect bursts as deep as its recent low. Just after a spike that low *is* the spike, so the next one was waited out as a burst that had never happened. It is no
longer told so within 10 s of having been shrunk. The test gives the same 12.8 s without that.

**4. Two nodes shared one seat.** The controller was started on an empty folder under running nodes. Fifteen joined again. The sixteenth had been node 1 in
session 1, the new catalog had just given those numbers to another, and so its heartbeats were accepted. That is beyond the faults that are promised, but two nodes
might then have run the same threads. Our first mend started sessions at a random number, and it broke 13 tests: a spawned thread's id holds its session in its top bits.
A heartbeat now names the process that sends it, which is also certain rather than likely.

**5. Polite readers starved (100 VMs).** To spare tenants on one large machine, warm readers had been given a low priority. On a machine of its own, all that a
receiver's readers can yield to is the borrower that they are loading. They got what was left of two cores, the link declined to help since they were short of CPU, and packing took 25.8 s. At the
usual priority, 1,760 threads moved in the first 4 s where 740 had. The low priority is gone.

**6. One busy machine held up the other 99. [Stealing](stealing.md) has since been built for this.** In the cold run 36 receivers were done after 18.2 s, and one after 57. We guessed at the VM whose link had measured
0.25 Gbit/s, and it was another: the one with the job's four collectors, which get 2,400 messages a second. Both its cores were full before the spike. It took 97 MB/s at first and under 10
from 24 s on, with pauses of 1.5 s. Why it slowed so far is not known, since the VMs were gone before it could be profiled. Two things would help: not choosing a saturated machine to
retreat to, and giving what is left of an order that lags its fellows to a receiver that has finished.

**7. A short fault re-plans the whole shrink. Nor is this mended.** When 3 of 16 machines were away for 9 s, the borrower's share fell, and it was ordered onto 5 machines instead of 7. One of them
filled up, and some 600 threads were moved again 50 s into the spike. On 100 it was ordered onto 29 machines instead of 37, and had to grow back within the spike.

**8. Ten tiny nodes on a machine.** A rehearsal of `spike-100` on ten VMs, with nodes that named their real machines, overran its limit in 5 jobs of 6. Its small
tenants were spread out again and again, 64,000 moves in all, on machines that were three quarters idle. An hour's changes to the planner later, which were made for
[other reasons](scale.md), `spike-1000` on 100 VMs gave all its answers in time. The rehearsal was not repeated.

## Two kinds of processor

The rule was built, but the controller's choice of a job's features had no test, and no thread had ever crossed between vendors. We had an Intel machine and AMD ones, with no network
between them. So a small cluster was started on AMD, which made that node known, and then carried to Intel as files. Jobs were begun there, everything was killed, and the folders went back.

The program kept twenty AVX-512 accumulators going, and called `exp`, `sin` and `memcpy`, which glibc chooses by `cpuid`. Its answer was the native one of both machines. To show that it had resumed and not
begun again, it hashed 100,000 results of `rcpss` and `rsqrtss` at its birth and at its end. The first hash was Intel's, and the second AMD's.

That proof is also a hole: no mask hides those instructions, so a thread that uses them may replay differently on the other vendor, and fail its job. Recording the kind with every checkpoint, and
checkpointing at each crossing, would mend the replay, but the answer would still depend on where a thread had run. Searching programs for the opcodes was dropped on paper, as two bytes match by
chance. `tidewater run --one-cpu-kind` keeps such a job to identical processors. The user had to know to ask, until [`run` looked](bugs/fast-math-depends-on-placement.md).
