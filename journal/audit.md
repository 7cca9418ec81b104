# The independent audit

The auditor wrote none of Tidewater and read none of its code, tests or journal: only the design, the
README, `docs/`, the SDK's documentation, `tidewater.h` and `--help`. The tools are in
[`tests/audit`](../tests/audit). Builds are named by commit, since the code changed during the audit.

## What is promised, and how it was checked

| promise | check | result |
|---|---|---|
| P1: one copy, also of a paused node's threads | Each thread's lines form one hash chain. A counter is read from the workers' memory from outside. | held |
| P2: never back past a returned `checkpoint()` | A thread reads `rdtsc` before each, and shows it after. No replay can make it again. | held |
| P2: two machines, or no return | All machines but one killed; full disks. | held |
| P3: once, in order, never dropped | Every pair's sent and received lists are equal. Contents depend on arrival order, timeouts, clock and randomness. | held |
| Exited senders' mail, spawns and output happen once | The same record; trees of 121 threads with channels, under crashes. | held |
| What a client was shown or told is durable | Streamed output starts the final log; jobs, tenants and files are still there; no submission makes two jobs. | held |
| Lost copies are rebuilt; old, empty and corrupt disks are not believed | Each of seven machines wiped in turn; such a disk returns while another machine is down. | held, but see 7 |
| Losing one controller or etcd member stops no thread | Each paused and killed in turn: no lease lapsed. | held |
| Losing all only delays | An attached `run` through 45 s without any. | held, but see 9 |
| Logs are bounded, and slow receivers block senders | 3 GB through four streams took 62 MB of disk. A broadcast. | **broken: 2** |
| A replay that strays fails the job | `rdtsc` in a message, and in output. | **broken: 1** |
| P4: within 10% over any 60 s | The kernel's accounting on idle machines. | **broken: 5** |
| Beyond quota or the cluster's room is refused; what is freed is reusable | Racing jobs, spawns and allocations, also through a crash. | **broken: 4** |
| A waiting job says why; one machine says what is unprotected | | **broken: 3, 6** |
| Statuses, JSON keys, unaltered output, bad programs and input, garbage on ports, tokens, `move`, `drain`, resuming `dev`, a 2.6 GB heap, 200 MiB messages | `edges.py` | held |

Not checked: C++, Fortran and MPI; speed targets; P4 through faults or with tenants that sleep; clock
skew; a move between vendors; attacks on the sandbox; address churn at scale; backups, `--trust-disk`
and the systemd units; the HTTPS API other than through the command line.

## The record

| where | build | faults | jobs | messages | checkpoints | spawns | `move`s |
|---|---|---|---|---|---|---|---|
| 8 virtual machines | 32c1fac | 20 | 32 | 213,126 | 7,582 | 3,374 | 668 |
| 8 virtual machines | 133885c | 17 | 26 | 218,921 | 7,649 | 3,453 | 824 |
| one busy machine, 2 runs | 32c1fac | 42 | 58 | 261,305 | 8,494 | 4,176 | 1,647 |
| the same, 2 runs, one all post-copy | 133885c | 104 | 89 | 378,883 | 11,203 | 6,036 | 2,011 |
| the same, 1 run | 45fb5f2 | 20 | 21 | 141,781 | 4,980 | 2,253 | 1,359 |

Every job in these finished with a right record. The virtual machines (AMD, two cores each: three heads,
four nodes, a client) were set up from `docs/OPERATIONS.md`, whose commands worked as written. They lost
power, and with it unsynced writes, singly, in groups and seven times all at once. They also met
partitions (one-way too), pauses, packet loss, slow disks, full disks on all nodes and on all heads, and
a node and a head destroyed and replaced. Local runs used kills, pauses, and old, empty and corrupt disks.
On both virtual runs the checker counted more jobs than submissions. The extra ones were the auditor's
own: one trial run, and the 50 jobs of the share test.

**The checks can fail.** `check.py --prove` damages each good record in 11 ways, and caught all. With
the system's own planted bugs, `skip-mail-dedup` gave unequal lists, `skip-log` and `skip-output-dedup`
failed jobs, `skip-fence` showed two counters running, and `skip-second-copy` let `checkpoint()` return
on one machine. That last bug got past `lose_nodes_for_good`; only `no_second_machine` caught it.

## Findings

Each names the case that reproduces it, and says how it stood when the audit ended.

1. **A wrong answer with status 0** (`straying`). A thread printed `rdtsc` values and then their sum.
   After a crash the output was spliced from two histories: the lines added up to 312,288, and the sum
   said 327,159. Only messages were compared on replay. Fixed, and seen to be, at a574542.
2. **Kept mail is neither charged nor bounded across streams** (`mail_within_quota`). Under a quota of
   128 MiB, a thread sent one 12 MiB buffer to 99 sleeping ranks and never blocked: 1,417 MiB resident,
   48 MiB charged. Two threads swapping 200 MiB while moving took a node's own process to 2.8 GB, on a
   node of 2 GiB. Still open at 45fb5f2, so `tests/audit/run` fails there.
3. **A job stuck in `checkpoint()` for want of a second machine did not say why**
   (`no_second_machine`). Fixed, and seen to be, at a574542.
4. **An allocation that no node could hold waited for ever**, with no reason shown (`whole_cluster`).
   Fixed, and seen to be, at 45fb5f2.
5. **P4 was missed for tenants of one thread and high weight** (`share.py`), with no fault at all. Among
   50 tenants the worst error was 23.8% at 32c1fac, 13.3% at 133885c and 9.8% at f26d167, one run each,
   so there is no margin. At first such a tenant got 0.15 CPUs of 0.27 for 20 s, and was never repaid.
   Among five tenants, one entitled to a whole CPU got 13.6% less at 32c1fac; that was not run again.
6. **A cluster of one machine does not say what is unprotected**: not `dev`, `run`, `nodes`, the logs or
   the documents. `checkpoint()` just returns. At 3d14caf, `dev` says so.
7. **An operator is told to lose one machine at a time, but not how to see that a loss is over.** On the
   overloaded machine, the audit wiped a second head while the first one's etcd was still catching up,
   although a controller led again. The catalog then waited for good, and answered nothing wrong. That
   is outside the fault model, so `lose_every_disk_in_turn` now also waits for etcd's "votes again". It
   then passed on an idle machine, where catching up took a second and the wait added nothing.
8. **A restored thread sleeps its whole sleep again**: 125 s became about 185 s. It costs only time.
9. **A client hangs if the leader goes silent in mid-request** (`silent_controller`). First seen when a
   power loss left `tenant add` waiting until it was killed after 120 s, though the cluster was well
   within about 20 s. `run --detach` and `move` do the same.
   Fixed, and seen to be, at 3d14caf; a first try there never reached its fault, at a load average of 1,100.

One more check failed on time alone: with a load average over 200, `big_mail` took 158 s of its 90. It
took 45 s on an idle machine of two cores, and its answers were right both times.

## The second audit, after the last fixes

A second auditor, who also wrote none of Tidewater, ran the same checks unchanged. Each cluster was on one
virtual machine of eight cores, several side by side, so there was no power loss and no partition this time.

| build | runs of random faults | faults | jobs | messages | checkpoints | spawns | `move`s |
|---|---|---|---|---|---|---|---|
| 648cbf3 | 2 of 300 s | 44 | 66 | 446,982 | 16,014 | 7,067 | 4,365 |
| 6107da2 | 2, one all post-copy | 63 | 66 | 417,707 | 14,874 | 6,610 | 3,555 |
| 615c115 | 1 | 25 | 37 | 224,410 | 8,273 | 3,549 | 2,304 |
| 07c3979 | 3, one all post-copy | 86 | 96 | 610,371 | 21,814 | 9,666 | 5,056 |
| f3b61fe, the last | 2 of 180 s | 26 | 40 | 241,048 | 8,424 | 3,809 | 1,647 |

No record had a violation, and `--prove` caught its damage in each. All of `edges.py` and `disasters.py` ran
at 648cbf3 and at 07c3979, and parts of them in between. They were not repeated at f3b61fe, which changes the
planner. They passed but for 10 and 12. Finding 2 is fixed: the broadcast held 166 MiB, not 1,417. `big_mail`
passes, though it does not measure the node's own memory, so that half of finding 2 was not checked again.

10. **`lose_every_disk_in_turn` failed in two runs of four** (6107da2, 07c3979), and is **open**. One thread of
    eight had not ended within the 90 s. The evidence points to finding 8, and not to a hang. In six more runs
    that only watched for longer, every thread ended with its secret: on time, or about 125 s, its whole sleep,
    after a node's loss. Two of the six would have missed the limit. The sleep's deadline is lost in a crash
    unless a checkpoint follows it. So `tests/audit/run` fails some of the time until that is mended.
11. **P4 was broken with no fault, and steadily** (`share.py`, `few`, on four nodes of 1.5 CPUs): 17.8% at
    6107da2 and 18.3% at 615c115. A tenant of three threads was owed 3 CPUs and got 2.5, since it stayed on two
    nodes, where three threads can use no more. Two others got 1.25 for 1. Fifty tenants were within 1.3%.
    Fixed, and seen to be, at f3b61fe: 2.4%, and 1.7% for the fifty, one run each.
12. **One check was out of date.** `escape` expected `pthread_create` to fail, which the documents now say works.

### Changed tests: are they as strict?

Judged by reading.

| change | verdict |
|---|---|
| The fault campaign leaves "starved" time out of P4 | **No**, and it followed a failure. It drops each second in which any spinner's worker queued for 0.5 s, summed over its kernel threads, even if Tidewater caused the queue. So it misses unfairness on a crowded host, and joins windows across the gaps. With under 20 s left, the campaign says that shares were not judged, but prints "kept" and exits 0. It is still so at f3b61fe. |
| The campaign's rounds take themes in turn | Not per minute. No limit changed, and workers die more often, but every second round spares the controllers and etcd, and old seeds draw other faults. |
| `lose_every_disk_in_turn` waits for "votes again" | **Not quite.** It rightly drops a second lost disk during the first's repair, which is outside the fault model. But it no longer catches a repair slower than 15 s: the wait ends silently after 120 s, and the jobs last 125 s, so they could be over before any node's disk is lost. It should assert the vote, and that the jobs still run. In the run looked at, repair took 0.3 s. |
| The mail tests' world packs luggage at random | Yes. The assertions, the number of seeds and the odds of crashes and moves are the same; captures are 0.5% rarer. Each seed tells another story, but none was kept as a regression. |
| The fluid tests allow 2% of lapses, and skip arrivals | They replaced nothing: both date from those tests' first commits. But they ask less than P4, which has no grace. The 1 s skip for tenants that arrive together is gone. Skips of 5 s (fifty unequal tenants) and 1 s (nodes that come and go) remain, and hide unfairness on arrival. About four 250 ms windows in a spike may fall short by any amount; its 60 s check still applies. |
| `…still_catching_up…` forces its overlap | Stricter: it proves the overlap, adds a lost disk, and checks that no thread was restored. The old test is kept beside it. |
| `escape` expects OS threads to work | Yes. Sockets, `fork` and the host's files must still be refused. |
| `hostile.c` finds libc another way | Yes. The attacks and assertions are the same, and a miss ends the program. It now depends on how glibc lays out thread-locals. |
