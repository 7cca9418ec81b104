# The independent audit

Nineteen audits are recorded here; [the nineteenth](#a-nineteenth-independent-audit) is the latest. No answer was wrong under its faults. It found that `MPI_Bsend_init` could exhaust a rank's memory.
Older entries call a finding open as of their own time. [CHECKLIST.md](../tests/audit/CHECKLIST.md) has the list of promises, with the latest verdicts.

The first auditor wrote none of Tidewater and read none of its code, tests or journal: only the design, the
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

## A third independent audit

A third auditor, who wrote none of Tidewater and read only its documents, journal, tests and the campaign's harness,
made two rounds: at fefd086, and again at **f08b12c, after the last fixes**. Neither found a broken promise. The second counted
3,467 faults, besides those of the disasters and edges.

### What the documents now promise besides

The first table still stands, and all its checks were run again. Findings 8 and 10 are fixed, and seen to be.

| promise | check | result |
|---|---|---|
| Cells change no promise, and losing a steward stops no thread | Every disaster, and about half of all other runs, again with `--cell-nodes 1`. Not `edges.py`. | held |
| A job that has ended has all its output and files, once | `endings.py`: six jobs end 40 ms apart, with mail unread or on the way, and a crash, pause or lost disk falls among them. | held, but see 14 |
| A crash repeats less than 10 s of sleep | `restored_sleep`: two nodes die 40 s into a sleep of 60. | held |
| A restore waits for room, says so, and overcommits nothing | `restore_with_no_room` | held |
| Hot threads take turns on a link | `hot_threads_in_turn` kills nodes under them. It checks answers, not turns. | held |
| A warm move believes no damaged page | `warm_moves_onto_a_rotting_disk`. It cannot see whether a damaged page was read. | held |
| The catalog's values are checksummed | `rotting_catalog` alters a name under a running etcd member, and changes leaders. | held |
| No job notices a backup, which restores tenants, tokens and finished output | `backup_and_restore`, by the steps in `docs/OPERATIONS.md`, with three heads. | held |

Not checked: more than five nodes, and so cells of their real size; P4 through a spike or with tenants that sleep; a single
controller's checksums and backup; upgrades; the systemd units; MPI; clock skew; attacks on the sandbox; speed.

### The record

Clusters ran up to three at a time on virtual machines of eight cores, and `share.py` alone on one. "Separate" is eight
machines of two cores: three heads, four nodes and a client. They lost power singly, in groups, and once all within three seconds.

| build | check | runs | faults | jobs | messages | result |
|---|---|---|---|---|---|---|
| fefd086 | `cargo xtask faults`, seeds 3101 to 3108 | 8 | 2,045 | | | all kept; worst shares 1.7 to 4.4% |
| | `audit.py`, seeds 31 to 35 | 5 | 173 | 164 | 922,209 | no violation |
| | `endings.py` | 11 | 579 | 2,814 | 2,769,257 | no violation; one **failed**: 13 |
| | separate, in cells | 1 | 15 power losses, 6 partitions | 131 | 203,457 | no violation |
| | `lose_every_disk_in_turn` | 4 | | | | all passed, in 126 to 128 s |
| | other disasters, in cells and not; `edges.py` | 1 or 2 each | | | | passed; one **aborted**: 15 |
| | `share.py`: few, many, and both in cells | 4 | | | | 0.7, 1.3, 1.3, 6.4% |
| 70dc265 | `cargo xtask faults`, seeds 3223, 3226, 3323, 3326 | 4 | 1,495 | | | all kept; 2.4 to 4.2% |
| **f08b12c** | `cargo xtask faults`, seeds 4101 to 4108 | 8 | 2,031 | | 244,620 | all kept; see below |
| | the same, seeds 107, 109, 110 and 111, which once broke shares | 4 | 1,053 | | | all kept; 2.4, 7.0, 7.6, 1.9% |
| | `audit.py`, seeds 51 to 55 | 5 | 145 | 172 | 967,716 | no violation |
| | `endings.py`, seeds 41 to 44 | 4 | 217 | 1,056 | 1,024,405 | no violation |
| | separate, in cells and then not; one disk wiped | 1 | 17 power losses, 4 partitions | 143 | 235,636 | no violation |
| | `lose_every_disk_in_turn` | 6 | | | | all passed, in 127 to 129 s |
| | the 16 other disasters, in cells and not | 2 each | | | | all passed |
| | `edges.py` | 1 | | | | all 116 checks passed |
| | `share.py`, as above | 4 | | | | 0.8, 4.1, 1.4, 3.2% |

| seed at f08b12c | 4101 | 4102 | 4105 | 4106 | 4103, cells | 4104, cells | 4107, cells | 4108, cells |
|---|---|---|---|---|---|---|---|---|
| faults | 305 | 230 | 200 | 251 | 323 | 255 | 252 | 215 |
| worst share, % | 2.0 | 2.4 | 3.7 | 6.0 | 1.5 | 5.5 | 2.7 | 4.3 |

Four more campaigns never began, since the auditor had not told them where etcd was. Their seeds were used at 70dc265.

### Doubts and failures

13. **`endings.py` failed in its first run, and was wrong.** It says that a job has 90 s, but gave its last `wait` only 10.
    Two etcd members and a controller had been killed, and the catalog took 11.6 s to be rebuilt. Both jobs had succeeded
    before that, and their records were right. The `wait` now gets what is left of the 90 s. Someone who did not write that change
    read it, and found it as strict.
14. **`endings.py` does not catch the planted `skip-log`**: three runs, 64 faults. Why is not known. It caught `skip-mail-dedup`
    and `skip-output-dedup` at once, and `audit.py` caught `skip-log`. So it is weak evidence about the log at a job's end.
    After the first miss its faults were moved 100 ms earlier, so that more of them meet running jobs; five runs at fefd086 had the later timing.
15. **`restore_with_no_room` aborted once**, when it filled the machine's disk and the recorder could not write. It needs about 15 GB,
    and passed all four times that it had them.
16. **P4 is shown for less than it promises.** The eight fresh campaigns at f08b12c left out 51 to 62% of their time, because some spinner was
    lost or held up, and joined their minutes across the gaps. And [past-scale-runs.md](past-scale-runs.md) itself reports a `share_error` of 0.72
    through faults at 1,000 nodes, and of 0.94 in `spike-one-job`. This audit ran neither, and does not clear them.

### Changed tests since 83720a1: are they as strict?

Judged by reading.

| change | verdict |
|---|---|
| `lose_every_disk_in_turn` asserts the vote, and that the jobs still run | Stricter, as the second audit asked. Its limits are the same. |
| The campaign's judging of P4 | Stricter. Starved time counts again, and shares that cannot be judged mean overtime, and then failure. The 10% is unchanged. But see 16. |
| The campaign strikes controllers in every round | Stricter: those faults come on top. Old seeds draw other faults. |
| The CPU cheat's neighbour: 0.097 for the tenant's two jobs, not 0.085 for one | Yes, and stricter about the tenant, which is what P4 is about. It followed a failure, but the old test was wrong. The cheat's bound is the same. It no longer bounds the split between the two jobs, and as before one good 15 s passes it. |
| The governor: a tenant's two jobs need not get the same | Yes for tenants, at the same 2%. **No** for jobs: their ratio is compared with the governor's own `STAGGER`, so any value of that would pass. |
| `a_tenant_that_wakes_everywhere…`: 6 or 7 nodes each, and two may be shared | **No.** It was exactly 6 each, and none shared. The design changed on purpose, but the documents speak of one common node, and this allows two. Its checks on shares are the same. |
| `a_large_cluster_shrinks…` | Yes for the borrower. At first it ignored every order for the owner. Once the audit had said so, that was cut to one thread, which may cross racks. |
| The fluid tests of fairness take four draws | Stricter: the first is the old one. |
| The simulator has stewards, and `Finish` | Stricter: it also fails when a session ends inside its lease. Whether the seeds kept as regressions still reach their old bug was not checked. |
| The catalog's tests share one writer | Yes. One now checks every commit confirmed until the writer stopped. |
| The storage format's pinned hash; `fuzz.rs`; `leave` | Yes: a new version, a renamed request, and one more check. |

## A fourth independent audit

A fourth auditor, who wrote none of Tidewater, read its documents, its tests and the harness, and of its code only the change that excuses the CPU spent on moves.
Round one was at ccd5bcf, and round two at **3ad4114, after the last fixes**. **P1 to P3 held in both. P4 did not: see 17 to 19.**

### What is promised that was never checked

Both earlier tables still stand, and their checks were run again.

| promise | check | result at 3ad4114 |
|---|---|---|
| P4 holds *while* machines fail | `share.py split`: three spinning tenants beside the recorded load, on separate machines. Each one's part of what all three got, in every minute, with no second left out. | **missed: 19** |
| A worker that has been taken over gets no more than its share | `rivals.py`: it spins with its timers off, and has 2,000 threads moved to and fro | held, after 17 |
| P4 beside a tenant that asks for many moves | `rivals.py`, `eager_mover` | **missed: 18** |
| Spinning in lockstep costs no neighbour | `rivals.py`, `lockstep` | held: 0.4% |
| A mapped file never reads as zeros; discarded pages stay zeros | `mapped_files`: `madvise` and `mremap`, through 48 moves and 6 crashes | held |
| A move sends at most twice its thread | `bytes_of_moves`: hot, checkpointed and mail-laden threads, by the nodes' own counts | held |
| A small lost thread is restored where its large survivors would not fit | `restore_beside_giants` | held |
| A node with a damaged journal and a full disk waits, and comes back | `full_disk_and_corrupt_journal` | held |
| Nodes that outlive the catalog are not taken for one another | `nodes_outlive_the_catalog`: every head is wiped while two nodes are paused, four times | held |

Not checked: `--one-cpu-kind`, beyond that such a job runs and moves, since every machine was AMD; more than five nodes; P4 through a spike or with tenants that
sleep; upgrades; the systemd units; MPI; clock skew; other attacks on the sandbox; speed. The five new disasters were not run against the code before their mends, so it is not shown that they can fail.

### The record

"Separate" is four virtual machines of four cores, each a node and three of them heads too, with the client on a fifth. Other clusters ran up to three at a time
on machines of four or eight cores, and the checks of shares alone.

| build | check | runs | faults | jobs | messages | result |
|---|---|---|---|---|---|---|
| ccd5bcf | `cargo xtask faults`, seeds 6101 and 6102 | 2 | 582 | | 29,030 | all kept; worst shares 6.8, 7.3% |
| | `audit.py`, seed 61 | 1 | 29 | 34 | 190,926 | no violation |
| | separate | 1 | 8 power losses, 2 with the disk | 66 | 289,200 | no violation; shares 9.4% |
| | separate, in cells | 1 | 4 partitions, 1 pause | 68 | 288,637 | no violation; shares 5.2% |
| | 20 of the 22 disasters; `edges.py` | 1 each | | | | all passed |
| | `share.py`: few, many | 2, 1 | | | | 2.0, 2.5%; one **failed**: 20 |
| | `rivals.py` | 6 | | | | two **failed**: 17, 18 |
| **3ad4114** | `cargo xtask faults`, seeds 7101 to 7110, half in cells | 10 | 2,364 | | 305,280 | all kept; 1.7 to 7.4% |
| | `audit.py`, seeds 71 to 73: three heads, cells, one head | 3 | 115 | 103 | 491,054 | no violation |
| | `endings.py`, seeds 71 and 72, the second in cells | 2 | 94 | 456 | 408,277 | no violation |
| | separate, in cells of two | 1 | 12 power losses, 2 with the disk; 4 partitions; 1 pause | 64 | 260,713 | no violation of P1 to P3; shares **11.0%**: 19 |
| | all 22 disasters, in cells and not | 2 each | | | | all passed |
| | `edges.py` | 1 | | | | all 116 checks passed |
| | `share.py`: few, many | 1 each | | | | 1.2, 1.8% |
| | `rivals.py`: `hostile_then_mover`, `hostile_mover`, `stirrer`, `lockstep` | 1 each | | | | 4.4, 8.7, 0.7, 0.4% |
| | `rivals.py`: `eager_mover` | 1 | | | | **17.3%**: 18 |

Round two counted 2,590 faults, besides those of the disasters and edges. Once, all four separate machines lost power within two seconds.
`--prove` caught its damage in every record of `audit.py` and of the separate machines.

### Findings

17. **A hostile tenant could buy CPU with moves.** The governor excused a worker 1 ms for each thread that moved, and a tenant may move its own. One that was due
    0.4 CPUs got 1.28, **223% too much**, and its neighbour 36% too little, in every minute. Without moves the same cheat was held to 0.7%, and with the excuse
    set to zero, to 3.3%. **Fixed, and seen to be**, at 7553355, which excuses only the planner's moves: 3.7, 5.9 and 4.4%. Four ways of heaping threads up
    did not get the planner to move them, on two nodes; that does not prove that none would. Only `rivals.py` guards the mend, and `cargo xtask test` does not run it.
    The auditor's first try, whose moves began before the takeover, missed the hole, and the first report blamed the cheat for all of the neighbour's loss, most of which was 18.
18. **Any tenant can take CPU from all by asking for moves. Open.** Sixteen loops of `tidewater move`, about 2,000 threads a second, on four cores of which two were
    declared, left both tenants 17 to 26% short; four loops, 8 to 10%. The nodes' and the controller's work is charged to nobody, and here they and the clients shared the machine.
    Before 17 was mended the loss fell on the neighbour alone: 32% against 3%. [SECURITY.md](../SECURITY.md) now says so. `eager_mover` fails until requests are rationed.
19. **P4 was narrowly missed through faults. Open.** At 3ad4114 the tenant of least weight got **11.0% too much**, and was over 10% in 6 of 359 minutes, taken a second apart. The others stayed
    within 3.2%. For 15 s after a machine came back with an empty disk it had up to 1.85 CPUs where 1.2 was its part, and another machine was paused in the same minute.
    That resembles the miss at 1,000 nodes in [past-scale-runs.md](past-scale-runs.md), but the cause was not looked for. The run was not repeated. Round one's two runs gave 9.4 and 5.2%, so there is no margin.
20. **`share.py` failed once, and the auditor had set it up wrongly**: `few` on nodes of 0.75 CPUs, where one thread was due 0.86, more than any node had. It got 15% less.
    On the nodes of 1.5 CPUs that earlier audits used, the worst was 2.0%. Still, P4 as written makes no exception for nodes of less than one CPU.

Doubt 16 stands in part: the campaign still leaves out 45 to 59% of its time when it judges shares, so it would hardly see 19.

### Changed tests since e6aa3f5: are they as strict?

Judged by reading, and by comparing the text of all 541 test functions that there were. None was removed, and those whose change was not announced
differ only in a name or an argument, but for the last row.

| change | verdict |
|---|---|
| `spike` and `spike-crash` warm up 60 s longer | **Fair.** A thread that is blocked in `checkpoint()` wants no CPU, so the old figure counted something else. The cycle, its load, the fault's moment and the checkpoints' phase are the same. But it followed a bad figure, and is kinder: the planner and the copies have another minute to settle, so figures from before and after do not compare. No scenario has a spike *during* a first checkpoint. |
| `spike-one-job` is judged over 60 s, not 20, with a spike of 60 s, not 30 | **Fair, but less strict.** It now asks what P4 promises and no more. A slow start weighs a third as much, and a shrink has twice as long. So the fall of its `share_error` from 0.54 to 0.06 is not all the system's doing. The time to shrink, from 19 s to 2, does compare. |
| `spike-1000-faults` | Stricter: more nodes die, fifty for good, the cut is real, and a history is checked. The witnesses' weight is taken off the others' entitlements as if they always wanted CPU, which is right only while they do. |
| The campaign's refactoring, and `Contends` | Yes. Limits, weights, steps, seeds and the sweep of five nodes are the same. |
| An example's progress is awaited, and then must be exact | Yes for the count. It no longer asks that progress be whole at the instant when the job ends, which no document promises. |
| The catalog's `await_vote` also waits for the pid; `rot` accepts bytes that it has already spoilt | Yes. No limit or assertion changed, and bytes that are sound are still spoilt. |
| The system call fuzzer's OS thread exits at once | Yes. The draws are the same, and the worker still gets the same `clone`. What went was a crash of the test's own program. |
| The fluid cluster became a library | Yes. The stories' assertions are the same, and an overcommitted node still panics. |
| `a_job_that_has_fallen_behind…` | Stricter: it forces the backlog, and bounds the moves. Its threads want a fifth less CPU. |

## A fifth independent audit

A fifth auditor, who wrote none of Tidewater, read the design, the documents, the changed tests and parts of the code for job-wide recovery.
The checks ran at 9f90691, again at 5c738d4 with the new scheduler, and in part at **aeead9e, after the last fixes**.
**P1 to P3 held throughout. P4 did not: see 21 and 22.**

### What is newly promised

The earlier tables still stand.

| promise | check | result |
|---|---|---|
| A job that recovers as a whole keeps P1 to P3, and shows no output that a crash could undo | `flurry`, and the load of all `storms.py`; `cargo xtask faults --coupled` | held |
| A fault under unloaded pages, or on a direct link, costs only time | `blows_after_moves`: kills, pauses, cuts and empty disks where a job has just landed | held |
| When `health` says so, any machine may be lost | `losses_as_fast_as_health_allows`, `idle_jobs_outlive_every_disk` | held |
| `forget` gives up no last copy, and a forgotten node may come back | `forget_the_last_copy`, `forgotten_nodes_return` | held |
| A cancelled job delivers its files, as of its last checkpoint at least | `cancels_among_blows` | held |
| Beyond the fault model a job fails clearly | `two_disks_too_many` | held |
| No clock's jump deletes a job or hangs a sleep | the campaign's jumps, of up to 15 days | held |
| P4 with the new scheduler, through faults and beside rivals | the campaign; `rivals.py` | **missed: 21, 22** |

The storms can fail: `flurry` caught each of three planted bugs (`show-unstable-output`, `skip-log`, `drop-mail-in-flight`). Direct links and unloaded
pages were seen to be in use during it.

Not checked: separate machines, and so power loss; cells; programs that use MPI itself; the limit on a node's memory, standard input, local files, the API's limits and
a leader that gives way, beyond their authors' tests; the files of a job that fails; P4 through a spike; `endings.py`; speed.

### The record

All ran on one machine of 32 cores that had other work, at load averages of 30 to 120. The checks of shares had eight cores set aside.

| build | check | result |
|---|---|---|
| 9f90691 | 16 storms; 19 disasters | no violation |
| | campaigns 8101 (coupled) and 8102, 363 faults | worst shares 7.8 and **35.7%** |
| the new scheduler, before it landed | 4 storms; 11 disasters and edges; `share.py few` | no violation; 1.3% |
| | campaign 8111, 177 faults | **15.7%** |
| 5c738d4 | 5 storms, with 297 faults and 192 jobs; `audit.py`, seed 826; 40 disasters and edges | no violation |
| | campaigns 8121 and 8122 (coupled), 326 faults | **21.0** and 8.4% |
| | `rivals.py`: `honest_mover`, `eager_mover`, the other five | **31.1%**, **19.6%**, at most 2.1% |
| **aeead9e** | 5 storms, with 196 faults, 139 jobs and 169,087 messages; 12 disasters and edges | no violation |
| | campaigns 8131 and 8132 (coupled), 362 faults | **16.2 and 15.8%** |

No campaign broke any promise but P4, and none was run twice.

### Findings

21. **P4 is missed through faults. Open.** Five of seven campaigns had a minute of the clock in which a share was over 10% out. Counting only time in which all threads ran,
    one did (10.4%, seed 8131). In seed 8102, two nodes resumed when the catalog came back, and one tenant had most of them for the 5 s until the others' lost threads were restored.
    In seeds 8111 and 8121 the workers were queueing for cores, and the heaviest tenant fell short. The last two were not examined. About half of each campaign is still left out, so
    such a minute may be judged on 20 s.
22. **A tenant that has its own threads moved without pause gets 17 to 31% too little. Open** at 5c738d4. Its neighbour gets 4 to 7% too much, so finding 18 no longer harms others.
    `cargo xtask test` ran these cases for a few commits, and no longer does: they need idle cores, and failed. [The cause was then found](one-planner.md#wrong-guesses). They can also pass for no reason: at 9f90691 `honest_mover` was refused its moves, made none, and passed.

### Changed tests since c28b9be: are they as strict?

Judged by reading. No test of P1 to P3 got weaker.

| change | verdict |
|---|---|
| The scheduler's fluid tests, rewritten for the new planner | **Weaker, in about fifteen places, because the planner did not meet them.** An owner's worst moment may be 0.85 of its share, not 0.9. A large job in lockstep has no such floor, and may lack its share 15% of the time. A warm regrowth may take 1.5 floors, not 0.35 and 3.5 s; a cold one 2, not 1.2 and 3.5 s. Short bursts may move 500 threads, not none. A borrower may keep 8 or 9 machines, not 7, and a tenth of its moves may cross racks. Nothing checks that a waking owner gets machines of its own, or that a spike's end calls off its moves within a second. The checks of 60 s windows and the stories with lost nodes are unchanged. |
| `a_borrower_retreats_to_its_checkpoints…`; the model's cold handover | **Weaker.** Four nodes, not three, and two of them may be shared with the owner; 1.7 floors, not 1.6. |
| The governor's tests | One is gone with no successor: `a_loss_too_small_to_tell…`. The old planner's unit tests went with its code. |
| `bench` judges `fair_error`, and `share_error` only with no coupled job and no shortfall | Weaker for those scenarios that have witnesses and either of these. Stricter for those without witnesses, which could not fail on shares. |
| `a_thread_that_would_outgrow…` expects 12 pieces and 204 MiB | As strict. It is still exact, and a node now keeps 52 MiB for itself. |
| The campaign judges minutes of the clock, and has clock jumps | Stricter. An error over less than 20 s is scaled down, in the new measure only. Old seeds draw other faults. |
| Tests of shares get one window, not any number; controllers are lost at the default lease; MPI tests use both kinds of recovery; five scenarios have their weights back | Stricter. |
| A worker's descriptors are named, not counted | As strict: eight named ones, in place of any six. |
| The model's warm handover no longer tries a slow disk | Fair, since the model has no disk now. |

## A sixth independent audit

A sixth auditor, who wrote none of Tidewater, read the design, the documents, the changed tests and judges, and parts of the code for changing recovery.
The checks ran at 9e8387e, again at d574c71, and in part at **be3473a, after the last fix**, which changes one line of the planner.
**P1 to P3 held throughout. P4 did not: see 23.**

### What is newly promised

The earlier tables still stand.

| promise | check | result |
|---|---|---|
| A job may change its kind of recovery, both ways, at no cost to P1 to P3 | `blows_among_changes`: blows fall as jobs are seen to change. In most runs a rank also spawns after another has ended. | held |
| Output may leave during a job-wide checkpoint, and is never taken back | Every client follows its job's output, and what it was shown must start the final log. | held |
| A record that is passed on in parts arrives whole | Ranks stay about 12 MiB behind with their mail, through moves and restores; `big_mail` | held |
| Mail through shared memory keeps P3 | `neighbours_on_one_machine`; the separate machines had two nodes each | held |
| Collectives are right wherever the ranks are | `blows_among_collectives`, in MPI, under both kinds of recovery | held |
| A stolen or parked thread has one copy, and all its pages | `blows_after_thefts`, `blows_after_parking`: each blow follows one that a node has logged | held |
| A child that is joined early runs once, as seen from outside, and frees its quota | Broods of short children; `quota_after_early_joins` must get exactly its quota, through crashes | held, but see 25 |
| A node at another's address does not answer for it | `swapped_addresses`; the separate machines' nodes swapped ports at many restarts | held |
| A tenant pays for the moves that it asks for, and its neighbour does not | `rivals.py` | held on idle machines: at most 7.0%, so 22 was not seen there |
| P4 while machines fail | `share.py split`, with no second left out | **missed: 23** |

Six of the seven new storms were each run with one planted bug (`skip-log`, `drop-mail-in-flight` or `skip-mail-dedup`), and each then failed. It is not shown that the one about quota can fail.

Not checked: that the links really went through memory, or that output really left in mid-checkpoint, since neither shows from outside; cut connections on one machine, for want of nftables;
`churn`, which needs crates that the machines lacked; the fault campaign, beyond judging six of its histories again; cells; clock skew; floods of mail or checkpoints; P4 through a spike, or for threads that wait; speed.

### The record

"Separate" is four virtual machines of three cores, each with two nodes and three of them heads too, with the client on a fifth. Other clusters ran up to four at a time on machines of eight cores, and the checks of shares alone.

| build | check | faults | jobs | messages | result |
|---|---|---|---|---|---|
| 9e8387e | 33 runs of the new storms | 1,181 | 1,356 | 1,790,817 | no violation; five more **failed**: 24 |
| | the five old storms; `endings.py`; 38 disasters and edges | | | | all passed |
| | separate | 18 power losses, 11 partitions, 2 pauses | | | shares 4.1%; the jobs were void: 24 |
| | separate | 18 power losses, 9 partitions, 2 pauses | 125 | 113,477 | no violation; shares 10.0%, just within |
| | separate, with slow disks and lossy links | 6 power losses, 11 partitions | 78 | 45,725 | no violation |
| | `share.py`: few, many; the seven of `rivals.py` | | | | 1.5, 2.3%; 0.4 to 7.0% |
| d574c71 | 13 runs of the new storms | 400 | 409 | 920,360 | no violation |
| | the five old storms; `endings.py`; `audit.py` twice; 11 disasters and edges | | | | all passed |
| | separate | 12 power losses, 2 with the disk; 6 partitions; 2 pauses | 130 | 146,611 | no violation of P1 to P3; shares **11.0%** |
| **be3473a** | the seven new storms | 267 | 238 | 371,890 | no violation |
| | three old storms; `share.py few` | | | | all passed |
| | separate | 4 power losses, 2 partitions, 1 pause | 38 | 51,055 | no violation; shares were not measured |

In every separate run, all four machines lost power at once, two to four times.

### Findings

23. **P4 is narrowly missed through faults. Open,** as in 19. The tenant of least weight got **11.0% too much**, and was over 10% in 13 of 359 minutes, taken a second apart. The others stayed within 2.7%.
    For 4 s of a partition between two machines it had 1.77 CPUs where 1.24 was its part, and a blackout left 12 s of that minute with no CPU at all. This measure leaves out no time, where P4's excuses
    the time until lost threads are restored, so the miss may lie in such time. The run before it gave 10.0%, so there is no margin. It was not repeated.
24. **The auditor made three mistakes.** In the first `shift.c`, every rank sent 12 MiB on one port before it received, and so waited for ever, as the window of 4 MiB says it must. The same bytes now go to eight
    ports, and someone who did not write that change has read it. The SDK says only "megabytes", and `PROGRAMS.md` nothing, so users will meet this too. In the first separate run the jobs lacked arguments and crashed at once.
    In the second, the checker counted three jobs more than it had submitted, which were the spinners of the share test.
25. **A crash can, by the documents, make a right program fail.** A joined child that a crash brings back counts against the quota again, and a refusal is final. The audit did not get that to happen, in 606 faults and 1,184 rounds to the quota.

### Changed tests since 5a8c8f8: are they as strict?

Judged by reading. No test of P1 to P3 got weaker, and no limit was raised.

| change | verdict |
|---|---|
| An election starts the campaign's two leases again | The old judge was wrong: it counted time in which lost threads could not yet be restored, which P4 leaves out. But the first replacement was **not as strict**. Any election renewed the excuse, however late, and though no fault had caused it, so a leader that flapped could hide a starved tenant. **Mended** at fc56236: an election counts only within five leases of a fault on a controller or on etcd. On six recorded histories the change left out 0 to 5 s more, and the worst error once rose, from 9.8 to 10.9%. About half of each campaign is still left out. |
| `fair_error` divides a step where a demand begins or ends | **Yes.** It integrates the same entitlement exactly. What a short job is no longer due, the others are, and `share_error` is unchanged. Figures for short jobs from before and after do not compare. |
| `packed_s` waits for parked pages | Stricter. |
| The task farm pauses 10 ms at each line | Yes. It had become too short for the test's crash ever to strike it. The messages and the checks are the same. |
| `only_a_record_may_make_a_frame_large` is gone | Fair: it went with the decoder that it tested, since records now come in parts. |
| The simulator tells some parents early, and has orders and changes of recovery | Stricter. Whether the seeds kept as regressions still reach their old bugs was not checked. |
| The audit's cases about shares run with the rest again, and since fcbe031 only once the machine is idle | Stricter than 5a8c8f8, which left them out. The wait gives them the idle cores that they always asked for, and their limits are the same. But it is kinder than running beside other cases: [with no cores to spare](steady-planning.md), the workers of a tenant that keeps moving get up to 13% too little, and no test now sees that. |
| The audit's ports | The same. |
| Other changes | A new name, field or version, or a test that is new. |

## A seventh independent audit

A seventh auditor, who wrote none of Tidewater, checked [the list of promises](../tests/audit/CHECKLIST.md) after the fixes in [`bugs`](bugs). The build was 077d074.
The checks of single rows ran on 7e44373 with the two fixes below. Everything ran on 16 crowded cores of one machine, so shares were not judged.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with three heads, and eleven storms, among them the seven that `run` leaves out | 207 | 173 | no violation in 304,815 messages |
| six runs of the loads below, with one head, three heads or stewards | 147 | 1,756 | no violation |
| campaigns 9101 (`--changing`) and 9102 (`--coupled --cell-nodes 1`) | 249 | 66 | only shares were missed, by 49 and 45% on the crowded cores |
| `endings.py`; 17 disasters and edges; 99 cases of fixed bugs; the hostile workers and clients | | | all passed |
| 24 cases that are expected to fail | | | all but `security/recall-never-ends.py` showed their bug |

The loads had known output and files: long logs, threads of 330 MiB on nodes of 512, unjoined children with files, failing and cancelled jobs, large writes, pthreads, senders that end early,
large exchanges, and tenants at their quota of threads or memory. They met kills, pauses, one-way cuts, old, empty, corrupt and full disks, and drains that were followed at once by a kill.
These loads are not in the repository.

### Findings

26. **A job can succeed without an unjoined child's output.** It has since been [fixed for whole lines](bugs/lost-child-loses-its-last-lines.md), and [for an unfinished one](bugs/unfinished-line-is-lost.md). The child prints and tells its parent, the parent exits, and the child's node dies before
    the lines are stored. Only children with files are replayed and saved before a job stops. `wait` warns, and exits 0. One fix to try is to treat a child that has printed like one that has files.
27. **A job that fails or is cancelled just after a crash lacks files, and `fetch` does not say so.** It has since been [fixed](bugs/cancel-after-a-crash-loses-files.md). The lost thread is stopped at its last checkpoint,
    though its output shows that it had got further. The cause is that of 26: a stopped thread does not replay.
28. **A replay takes a tenant past its quota of memory:** 120 MiB of 80. It has since been [fixed](bugs/freed-memory-is-needed-again.md).
29. **An empty folder among the inputs does not exist for the job.** It has since been [fixed](bugs/empty-input-folder.md).
30. [A misspelt limit was confirmed and ignored](bugs/bad-bodies.md), and [a variable that was given twice had its earlier value](bugs/variable-given-twice.md). Both are fixed.
31. **`tidewater_recoveries_total` rises when a drained node is stopped.** Threads that have exited stay behind with their mail, and their restores are counted. No living thread was left, in 11 drains.

### Changed tests since d2317eb: are they as strict?

Judged by reading. Most cases got stricter, since they no longer accept an error. The first versions of 14 cases that were deleted or rewritten were run again, and all passed.

| change | verdict |
|---|---|
| Longer waits in `security/printing-is-killed.py` (100 to 400 s), `scale/packing-kills-the-job.py` (120 to 200), `promises/one-head-becomes-three.py` (75 to 120), `control/rotten-etcd-spreads.py` (45 to 120), `mail/long-logs-restore.py` (150 to 300, to get ready), and several of 15 to 40 s that became 60 | Looser in time. Most of these now also demand the right answer. |
| `promises/lost-reply-becomes-an-error.py` no longer tries `tenant revoke` and `undrain` | Narrower. Its first version passes. |
| `state/full-thread-is-never-restored.py` fills its record with log, and not with mail | Another load. Its first version passes. |
| The scheduler's tests | The same bounds, and stricter ones beside them that are expected to fail. |

## An eighth independent audit

An eighth auditor, who wrote none of Tidewater, checked 203bcc6, on 16 crowded cores of one machine and with new seeds. Most of the effort went to what had never been tried.
It tried rows 1 to 3, 6, 8 to 13, 15, 19 to 23, 25, 28, 29, 33 to 35, 38, 39, 41 to 44, 51, 60, 66 to 69, 73, 76, 77, 79 and 83. It did not judge shares, or run the cases of known bugs again.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with and without stewards, all twelve storms, and `endings.py` | 289 | 316 | no violation in 609,546 messages |
| six runs of power losses under every member, with one head and with three (`power.py`) | 128 | 197 | no violation in 93,078 messages |
| unjoined children that print and write files, failing jobs with files, and programs in Rust and Fortran, while they were moved | 118 | 287 | the same output and files as with no fault |
| a disk that fails with `EIO`, or turns read-only, under a leader, a follower, an etcd member or a node | 10 | 30 | every job ended rightly |
| files of 4.1 GiB as output, input and standard input; one of 2.1 GiB through a move, a wipe and a crash; MPI messages of 2.1 GiB | | | right answers |
| the units' commands, on four hosts with names and networks of their own: wiped heads, new addresses, IPv4 beside IPv6, links of 8 Mbit/s | | | every job succeeded |
| effc595 and 203bcc6 on each other's ports and folders | | | each refused the other and said why, and the job finished when its own release came back |
| seven disasters and seven edges | | | all passed |
| 25 small programs in Rust, C, C++ and Fortran, against their native runs | | | findings 32 to 36 |

With `fsync` disabled, a power loss did lose confirmed jobs, so that check can fail. Some runs are left out. Two used ext4's `fast_commit`: in one, two jobs lost their output, and in the other the
file system itself would no longer mount. The first run's seed held without that option, so the file system is the likely cause, but that was not proved. Six more runs were under way when the machine's own disk filled up, and were repeated.

### Findings

Each has a case in `tests/cases/promises`.

32. **A mutex with priority inheritance lets two pthreads in** (`inheriting-mutex-does-not-exclude.py`). glibc takes the `ENOSYS` of `FUTEX_LOCK_PI` for success, and the job succeeds with a wrong total.
33. **`sigwait` fails at once** (`sigwait-does-not-wait.py`), so a program that listens for SIGTERM stops early and succeeds. A loop around `sigsuspend` hangs for the same reason.
34. **Two kinds of wait never give up their turn:** OpenMP's `ordered depend` (`openmp-wavefront-hangs.py`), and a loop around a system call (`polling-pthread-keeps-its-turn.py`).
35. **`pthread_cancel` ends the job** (`cancelled-pthread-ends-the-job.py`), and so does raising a signal that is blocked.
36. **`setrlimit` succeeds and does nothing** (`raised-stack-limit-is-ignored.py`). **Paths are shortened before they are looked up** (`paths-through-what-is-no-folder.py`).
37. **A single controller that sleeps for two weeks deletes every ended job as it wakes** (`sleeping-controller-forgets-jobs.py`), since the time counts as uptime.
38. **Large sets of inputs never start:** more than about 4,000 files (`folder-of-many-inputs.py`), or several that take hours to upload (`long-upload-never-starts.py`).

### Changed tests: are they as strict?

| change | verdict |
|---|---|
| `behaves_like_a_table_of_pages` counts splits instead of protected regions | Yes. The count is exact, is worked out in another way than in the code, and is checked both as it is kept up and afresh. |
| `promises/unjoined-child-crashes-at-the-end.py` became `promises/unfinished-line-is-lost.py` | **No.** That shows another bug, and whole lines were left to a case that depends on timing. The first case is back, and no longer needs the parent to exit before the crash. It fails on effc595 and passes on 203bcc6. |
| Longer waits in `control/etcd-quota-is-for-ever.py` | **No.** The cluster had 60 s to come back instead of 30, and each call 20 s instead of 8. Both are put back. |
| Longer waits in `control/rotten-fence-splits-etcd.py` | Stricter in what it demands, but looser after the restart, and it had lost a pause of 3 s. Both are put back. Its other calls keep 60 s, since the first version let them time out without failing. |
| Longer waits in `promises/drain-waits-for-finished-rank.py` | **No.** A move had 60 s instead of 15, a drain 60 instead of 40, and it watched for a rollback for 3 s instead of 5. All are put back. |

## A ninth independent audit

A ninth auditor, who wrote none of Tidewater, checked 88141f6 with new seeds on 16 crowded cores, and aimed at what the fixes since 203bcc6 had changed.
It tried rows 1 to 3, 5 to 11, 15, 19 to 23, 27, 29, 33, 39, 44, 45, 52, 67 and 76, and ran again the 29 cases of bugs that had broken a row and were since fixed. They all passed. It did not judge shares.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with one head and with three, all twelve storms, and `endings.py` | 266 | 300 | 418,474 messages; no violation but finding 40 |
| 17 runs of new loads, most with tight quotas: 173 MPI jobs with long messages, 270 that spawn, 231 that pass memory around or flood mail, 332 with files that end, fail or are cancelled, and 442 that stray | 425 | 1,448 | findings 39, 40, 42 and 43; no wrong answer in 305,247 lines and 18,807 files |
| `cancels_among_blows`, `endings.py` and the new loads again, after both fixes of 40 and 41 | 139 | 495 | no violation but the rest of 40, and 42 |

The new loads met kills, pauses of up to 35 s, one-way cuts of up to 45 s, drains, and old and empty disks. Some ran on small nodes, or behind stewards. They are not in the repository.

### Findings

The cases are in `tests/cases/promises`.

39. **Room for mail that has been received makes an allocation fail.** It has since been [fixed](bugs/received-mail-takes-the-quota.md). It depends on timing, so two jobs that fit their quota failed amid faults. 203bcc6 has it too.
40. **A crash while a cancelled job delivered its files lost them** (`crash-while-a-cancel-delivers.py`). `fetch` said so. It is [fixed](bugs/cancel-after-a-crash-loses-files.md) for a cancel.
    A rank's failure can still lose files in that way: in a job that recovers as a whole (`coupled-failure-loses-files.py`), and once in one that spawns, which has no case.
41. **A `cancel` that was repeated after a lost reply counted as a second one,** and gave up the replay (`repeated-cancel-loses-files.py`). It is fixed.
42. **A delivered file can be a line or two older than its thread's output,** if a crash follows the last checkpoint. Only what was done after the job began to end is missing, and PROGRAMS now says so.
43. **Six MPI ranks that all send before they receive stood still for 90 to 105 s,** with no fault and no reason given, and then ended rightly. Such a program is wrong by the standard. Two more had not ended when their runs did, so later runs left that pattern out.

## A tenth independent audit

A tenth auditor, who had written none of Tidewater, checked 2d000f2 with new seeds on 16 crowded cores, and then fixed what it found. It aimed at the last fixes before that commit, and at what had never been tried.
It tried rows 1 to 3, 6 to 11, 15, 19 to 21, 23, 29, 31 to 35, 39, 41 to 45, 51, 59 and 70 to 73.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` and four storms | 168 | 86 | no violation in 219,574 messages |
| `power.py` with three heads, and with one on ext4 with `fast_commit` | 46 | 76 | no violation |
| six runs of loads with known output: senders that end early with mail unread, buffered MPI sends, random MPI schedules that are safe by the standard, Rust channels, spawns at the quota, and jobs that fail, stray or are cancelled | 178 | 881 | no violation |
| one fault, move or drain at a random moment while a job delivers 54 MiB of files or more | 184 | 210 | one job whose rank had failed lost a child's files, which was a known issue |
| the same at 34e76bb, after [that was fixed](bugs/failed-job-loses-files-in-a-crash.md), with more failures and more deaths of nodes | 280 | 280 | every file arrived |
| nine programs of unusual shape, such as 1,000 nested children, 30,000 ports and 1,000 pthreads, with and without crashes | 8 | 18 | right answers |
| upgrades of every controller and node to a build with other code and the same formats, and back | | 20 | no violation, and three jobs that print `rdtsc` never replayed |
| a move to a build with another `record`, and a restore by it | | 2 | each failed the job and said why |
| a file of 2.1 GiB from a pack of inputs, whose delivery met the deaths of a leader and its node, and whose fetch met another leader's | 3 | 1 | the same bytes |
| 20 small programs in Rust, C, C++ and Fortran, against their native runs and while they were moved | | | findings 48 to 50 |

The loads met kills, pauses of up to 35 s, one-way cuts of up to 45 s, drains, and old and empty disks. They are not in the repository.
The fixes for farewells, exited threads, buffered sends, repeated cancels, paused nodes and the modes of folders all held.

**The eighth audit's losses with `fast_commit` are the file system's.** A script with no Tidewater in it appended to files, synced each append, and cut the power as `power.py` does. In 200 cuts with that option,
five files lost synced bytes, and twice the disk would no longer mount. In 200 without it, nothing was lost. That was on one kernel, Linux 7.3.

### Findings

44. **[Ctrl-C on `run | tee log` lost the job's files](bugs/closed-pipe-loses-files.md),** if no cluster was configured. It is fixed.
45. **[A crash while files were delivered made them pass the limit on storage](bugs/redelivery-takes-the-storage.md),** and they were lost. It is fixed.
46. **[`run` waited for ever if a member of its private cluster died](bugs/private-cluster-loses-a-member.md).** It is fixed.
47. **[A file was refused with a fifth of the memory still free](bugs/file-grows-by-too-much.md).** It is fixed.
48. **[A loop that started many short pthreads was refused](bugs/many-short-pthreads.md).** It is fixed.
49. **A path that is not UTF-8 failed without a word.** It is [now named](bugs/refused-without-a-notice.md).
50. **[A pthread that worked until a timer's pthread set a flag never ended](bugs/timer-pthread-never-runs.md),** even if it wrote a file in every step. It has since been fixed for any loop that makes a call.

Smaller differences from Linux were left as they are. A pthread's CPU clock shows the whole thread's time, `SEEK_DATA` and `SEEK_HOLE` fail without a word, and a copy that is made only if its source is newer is skipped, since files have no times.

**Not checked:** shares, the rows on security, the cases of known bugs, controllers' disks that hang or fill, clocks that jump, and an upgrade between two commits. The fixes for 44 to 49 are the auditor's own, so this audit is no check of them.

## An eleventh independent audit

An eleventh auditor, who had written none of Tidewater, had under half an hour on 16 crowded cores. It aimed at holders that serve only a chain's owner, at logs that are moved to the disk, at writes that carry the catalog's position,
and at pthreads whose turns are cut short. It tried rows 1 to 4, 6 to 11, 15, 20, 21 and 29, and whatever else `tests/audit/run` covers.

| check | faults | jobs | result |
|---|---|---|---|
| the 58 cases of `tests/audit/run` that are not about shares, at 7be0abf | | | all passed |
| all 67 cases, at 82d7f2c | | | all passed but `hot_heap`: finding 51 |
| rings of ranks, most with several pthreads, that log much and print a hash of their turns, clocks and mail. They met power cuts, kills, moves, and controllers or etcd members that were killed or paused during restores, once with stewards | 90 | 144 | no violation |
| `power.py` and `audit.py`, on a build that moves logs to the disk past 16 KiB, as one of those five runs did | 40 | 60 | no violation |
| a new test, which cuts the power under a store that moves logs to its disk | 100 | | nothing was lost. It fails if they are not synced first |

51. **`hot_heap` once missed its 90 s,** with twelve cases, a build and other loads on those cores. Nothing hung: one rank had ended, and the other was running and had been moved 62 times. A rank of 200 MiB that is moved without pause hardly runs.
    Side by side, four runs took 34 to 49 s, and four of 2d000f2 took 33 to 56 s. It is not fixed, and the case is as it was.

**Not checked:** a holder that is cut off from the leader alone, the rows on security beyond `tokens`, the cases of known bugs, and any commit after 82d7f2c. The rings are not in the repository.

## A twelfth independent audit

A twelfth auditor, who had written none of Tidewater, checked 7e3524f for an hour, with new seeds on 16 crowded cores. It read the code of moves, checkpoints, recovery, mail, quota and the catalog, and aimed faults at what it found there.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with three heads, and eleven storms | 163 | 128 | no violation in 232,574 messages |
| `audit.py` with one head, and `endings.py` | | | no violation |
| six runs of a new load with a checker of its own, on five nodes, with one head, three heads or stewards | 149 | 295 | no wrong answer in 443,932 messages; but see below |
| two runs of faults on controllers and etcd, at most 2.5 s apart, while clients added tenants and read from every controller | 164 | 2 | none of 1,878 confirmed writes was missing from any of 1,317 reads, and 14,307 lines that follow a checkpoint were right. `health` was back within 11 s |
| twelve edges, nine disasters, and one short script for the rows on running jobs, the API and tokens | | | all passed |
| 36 cases of fixed bugs, among them full, hung and rotten disks, old catalogs, wrong clocks and lost replies | | | all passed |
| the ten cases that were expected to fail | | | each showed its bug |

The new load maps, remaps, protects and drops pages, and checks every page that it reads. It also writes files, and spawns children that send to one another and end early. It met kills, SIGTERM, pauses of nodes or workers alone,
drains, and old and empty disks. Its cuts were between two nodes, one-way, through the middle of the cluster, or between a holder and the controllers alone. The faults on etcd included images that were taken while it was mending itself. Neither load is in the repository.

The checker of the new load complained twice. One job was still running 100 s after the last fault, and then succeeded; its record was not checked. Jobs were that late only while the load received from children that had ended, which finding 52 makes slow, so the last three runs left that out.
Another job lacked a line that an unjoined child printed after its last message. `wait` warned of that, and nothing promises such a line.

### Findings

Each repeated, and did not show with its trigger left out. All have since been fixed: see [`bugs`](bugs).

52. **A receive with a timeout may never hear that its sender has ended** (`mail/timed-receive-misses-the-end.py`). The question is asked once, and is lost if the sender is newborn or crashes. A receive with no timeout asks again after 10 s.
53. **An allocation fails if a node that it needs is down for over a minute** (`promises/absent-node-fails-an-allocation.py`). `malloc` tries three times, and so fails after three minutes.
54. **It fails at once if that node is drained** (`promises/rolling-restart-fails-an-allocation.py`), so a rolling restart can end a job that a kill would not.
55. **A receiver's crash makes its sender's allocation fail** (`mail/crash-leaves-mail-in-the-quota.py`). Unreceived mail is waited for for five seconds, even while its receiver replays.
56. **One dead node can deadlock a tenant** (`promises/lost-thread-holds-up-its-tenant.py`). Its healthy jobs get no memory until the lost thread is restored, and that has no room until one of them ends.
57. **A new leader grants a tenant nothing while one of its threads waits to be restored** (`promises/new-leader-grants-no-memory.py`), even with no quota and empty nodes.
58. **`forget` takes the last copy of an exited thread's mail without `--force`** (`control/forget-takes-the-last-mail.py`), and the job does not say that it waits for that node.

**Not checked:** rows 16, 17, 47 to 50, 60, 66, 68, 69, 72, 73, 75, 86 and 89. Row 4 was not judged: one run of `share.py` was 31% out, but the machine's load was about 90 on 32 cores, and every tenant got too little.
Rows 13, 18, 41, 52, 85, 87 and 90 were tried only by existing cases. Of row 26 only the column was read, of 45 only collectives and cases were run, of 71 only the drain and restart of one node, of 78 not `--trust-disk`, of 82 only the folder,
of 88 only that no port answers without TLS, and of 91 only the tokens. No power was cut under a file system (`power.py`).

## A thirteenth independent audit

A thirteenth auditor, who had written none of Tidewater, checked 66295d9 for 45 minutes, with new seeds on 16 crowded cores. It read the code of moves, checkpoints, recovery, mail and quota, and aimed at the places where Tidewater gives up after a time or a count.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with three heads, one head and stewards, twelve storms, `power.py` and `endings.py` | 221 | 238 | no violation in 413,047 messages |
| ten runs of a new load with a checker of its own | 224 | 354 | no wrong answer or hang in 503,089 messages; one cancelled job lost files (see finding 59) |
| twelve edges and nine disasters | | | all passed |
| eleven cases of fixed bugs | | | all passed, `mail/moved-mail-escapes-quota.py` too, in one run |
| five of the cases that were expected to fail | | | each showed its bug |

The new load mixes pthreads that are preempted, long messages, hot heaps, mapped inputs, files, grandchildren, unjoined children, ranks that leave early or fail, and cancels, under each kind of recovery.
It met kills, SIGTERM, pauses, cuts of up to 70 s, one-way and flapping cuts, lost packets, random resets, drains, `forget`, and old and empty disks. Some runs had small nodes, slow links, every method of moving, or stewards. It is not in the repository.

### Findings

Each repeated, and did not show with its trigger left out. All seven have since been fixed: [59](bugs/cancel-loses-files-beside-an-empty-node.md), [60](bugs/forget-trusts-a-missing-copy.md), [61](bugs/slow-move-fails-an-allocation.md),
[62](bugs/no-room-is-made-on-a-larger-node.md), [63](bugs/outage-leaves-mail-in-the-quota.md), [64](bugs/parked-threads-kill-their-worker.md) and [65](bugs/broken-moves-fail-a-job.md). The entries for 60 and 65 say what is left of them.

59. **One cancel after a crash loses a rank's files, though an empty node has room for it** (`promises/cancel-loses-files-beside-an-empty-node.py`). The replay is given up as soon as any node hands the thread back.
    In the recorded load no node said that it lacked room, so there that cause is only inferred.
60. **`forget` takes the last copy if the other holder is back with an old disk** (`control/forget-trusts-a-missing-copy.py`). Another tester found this too.
61. **An allocation is refused after a minute, while the move that makes room for it is under way** (`promises/slow-move-fails-an-allocation.py`).
62. **It is refused too if room must first be made on a larger node** (`promises/no-room-is-made-on-a-larger-node.py`). The planner orders no move.
63. **A pause of the controller, or a short one of a receiver, makes an allocation fail** (`mail/outage-leaves-mail-in-the-quota.py`). The five seconds for unreceived mail run on meanwhile.
64. **A worker is killed while the pages of parked threads are still coming** (`state/parked-threads-kill-their-worker.py`), so its threads are restored with no fault.
65. **Nodes that die during a thread's moves count as deaths of its worker** (`state/broken-moves-fail-a-job.py`), and the 25th fails the job.

**Not checked:** rows 4, 16, 26, 27, 30 to 32, 34, 36, 41, 46 to 50, 53, 56, 57, 59 to 62, 65, 66, 69, 71 to 73, 75, 77, 78, 80 to 82, 84 to 86, and 88 to 91.
Rows 13, 18, 52, 54 and 87 were tried only by existing cases. Of row 14 only the list of tenants was read, of 17 only kills and pauses were tried, of 35, 37, 40 and 42 only what the edges try, and of 45 only collectives.

## A fourteenth independent audit

A fourteenth auditor, who had written none of Tidewater, checked 3a50734 for half an hour, on 16 crowded cores. It repeated the thirteenth's loads after the fixes, with new seeds, and ran the outside check of effc595 again as it was first written.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| `audit.py` with three heads, one head and stewards, twelve storms, `power.py` and `endings.py` | 220 | 241 | no violation in 310,428 messages |
| eight runs of the thirteenth's own load. Three had the small nodes and slow links that once lost files, one of them with the old seed | 130 | 279 | no wrong answer or hang in 337,182 messages; one cancelled job's `fetch` failed (see finding 66) |
| twelve edges and nine disasters | | | all passed |
| thirteen cases of the latest fixes, among them those for findings 59 to 63 and 65 | | | all passed |
| the outside check's 130 cases on wrong answers, hangs and isolation, unchanged | | | 128 behaved, none showed its bug, and two could not tell |

Those two are out of date, and the system is right in both:

- `control/reused-key-gets-old-job-id.py` jumps the clock to have a job forgotten, but only uptime counts now. Its namesake in `tests/cases` sets `--keep-ended-jobs`, and passed.
- `state/long-logs-are-never-restored.py` needs long logs on a node of 6 GiB, which now [asks for checkpoints](bugs/logs-pass-the-holder.md) first. It passed with 32 GiB, and so did `mail/long-logs-restore.py`, which replaces it.

Some of the 128 accept a clear error. They got one for a message that fits on no node, mail past the quota, a replay that strays, two old disks, an old catalog, and what PROGRAMS calls unsupported.
In a first try, eight clusters did not start, most likely since the outside check's rig does not see ports that others on the machine have taken. All eight passed in a network namespace, where most of the 130 were run.

### Findings

66. **One cancel and one crash lose a thread's files if its last checkpoint takes over 10 s** (`promises/slow-checkpoint-costs-a-cancel-its-files.py`). The job stops without that checkpoint, and a thread that is lost during the delivery is not replayed.
    `fetch` says so and fails. It showed in two runs of two, and not with a faster link. In the recorded load a node died while the job was ending, but no file was shorter than what had been printed, and the cause there is only inferred.
    It has since [been fixed](bugs/slow-checkpoint-costs-a-cancel-its-files.md), except where a job that recovers as a whole waits for the rest of its cut.

**Not checked:** rows 4, 13, 16, 26, 32, 36, 46 to 50, 53, 57, 60 to 62, 66, 71 to 73, 75, 80 to 82, 84, 86, 89 and 91. The cases that were already expected to fail were not run, nor were the outside check's two on shares.
The fixes for findings 64 and 66 came after this build, so this audit is no check of them. Rows 18, 27, 30, 31, 34, 41, 42, 52, 54, 56, 59, 65, 69, 78, 85, 87, 88 and 90 were tried only by existing cases, and some only in part.
Of row 14 only the list of tenants was read, of 17 only kills and pauses were tried, of 35, 37 and 40 no more than the edges try, and of 45 only collectives and cases.

## A fifteenth independent audit

A fifteenth auditor, who had written none of Tidewater, read most of the code that is new since 7a560f1, and aimed at it for about a quarter of an hour, on 16 crowded cores.
It ran 39afa33, and a build that also had dynamic programs, placement by rule and the fixes for findings 67 to 69.

### The record

| check | faults | jobs | result |
|---|---|---|---|
| four runs of a new load with a checker of its own | 114 | 395 | no wrong line or hang in 81,593 lines; one file was cut short (finding 72) |
| three upgrades from 7a560f1 in the middle of `record.py`'s load, with crashes before and after | 18 | 28 | no violation in 74,449 messages |
| `audit.py` with three heads, three storms, two edges and three disasters | | | all passed |
| 30 installed commands beside native runs, under moves and killed workers | | 30 | 19 were the same; 4 differed as in finding 70, 4 as in 71, and 3 failed with an error |
| the outside check's 13 new cases | | | all passed with the right answer, and none by a mere notice |
| 404 random histories of the planner alone, with drains, deaths and threads that outgrow nodes | | | no panic, endless loop, order to a closed node or stuck drain |

The new load chains logged `rdtsc`, counts of empty polls and messages into a hash that every line shows. Three tenants' jobs, static and dynamic, write dot files and modes, and then succeed, fail, abort or are cancelled.
Most are removed afterwards. It met moves, drains and `faults.py`, and in three runs faults that were aimed at cancels. Neither it nor the planner's driver is in the repository.

### Findings

The first three were found by reading, shown by their cases, and have since been fixed.

67. **A job that fails because a message fits nowhere has its whole files called lost** (`promises/refused-message-costs-a-job-its-files.py`).
68. **A channel never ends if decoding replaces its senders with clones** (`mpi/converted-sender-keeps-a-channel-open.py`).
69. **A torn sector under a single controller loses output that was shown** (`control/torn-sector-loses-shown-output.py`).
70. **A script that needs a pipe succeeds with a wrong answer** (`stock/script-goes-on-without-a-pipe.py`).
71. **The copy of a private input is readable by all** (`stock/copy-of-a-private-input-is-public.py`).
72. **`fetch` succeeds with half a file** (`promises/second-delivery-cuts-a-file-short.py`). One of 185 cancels showed it, after a killed worker and then a crash of two nodes.
    The stored output had a whole delivery, and then a later copy's restart, in the middle of which the job ended.
    On a build with a fix its case passed, and so did two more runs of the load, with 44 faults and 158 jobs.
73. **So it does if a thread goes on with a delivery that another copy has voided** (`promises/resumed-delivery-cuts-a-file-short.py`). This was found by reading, and showed at the first try, both with that fix and on 7a560f1.

### Tests that their authors had changed

| test | verdict |
|---|---|
| `sectors.rs`, `chains/damage.rs` | As strict for a journal that has its mark, and stricter for lost writes. No sample lacks the mark, which is the case below. |
| `chains/full_disk.rs` | Stricter, since it names the refusal. |
| `directory/tests.rs` | The assertions are the same. |
| the programs that call `prctl(PR_SET_TSC)` | As strict. Each calls it before its first reading, in children too, and `ring.c` gets it from `ledger.c`. |
| `upgrade/mid_job.py` | As strict for contents. It no longer sees what a dot file is called in a new folder, which was changed on purpose. |

Rot in a store's last batch, after a loss of power that also took the mark, now leaves it [one write old](torn-sectors.md). That is an old disk, which the fault model allows, and `recovery::decide` never believes a restarted holder while the other is silent.
It matters only if the other copy is gone too, or with `--single-machine`. There a clear error has become a rollback that may be silent. The auditor judged that better than losing both stores to one blackout.

**Checked,** some only in part: rows 1 to 3, 8 to 12, 15, 19 to 21, 28, 29, 33, 44, 58, 67, 76, 83, 92 and 94 to 100. Row 93 was only read. Shares were not judged, and no fix for findings 70, 71 or 73 was checked.

## A sixteenth independent audit

A sixteenth auditor, who had written none of Tidewater, aimed for half an hour at the places where inline children, processes, the page pipeline, suspension and drains meet, on eight crowded cores.

In 13 loads, 42 jobs went through 1,969 requests for a move, 173 suspensions and 129 faults: crashes, wiped disks and racks, pauses, killed workers, SIGTERM and lost controllers.
Some had slow links, full memory or no userfaultfd, and one began on 7a560f1. Every answer, line and file was right. `tests/cases/mixed` has their programs.

### Findings

All were guessed from the code, and have since been fixed.

74. **An alarm of one second rang after 51 s** in a rank that looped on receives, since only a change of turns made timers expire (`stock/alarm-beside-receives.py`).
75. **A second, larger shared mapping of a file was a stale copy,** with a notice. Bytes that were stored past a file's end also came back when it regrew.
76. **A robust mutex stayed locked** if its process ended while another of its OS threads held it.
77. **The cancel of a suspended job with files waited for its tenant's later jobs to end,** since a lost thread got no turn (`memory/cancel-waits-behind-later-jobs.py`).
78. **`suspend` never returned while a lost thread waited for room** (`memory/suspend-waits-for-room.py`).
79. **The fix for the alarm made a receiver with a timer look like a poller** (`mail/timer-holds-a-sender-back.py`). A job of one second no longer ended in 30.

These guesses were wrong: that mail to an ended inline child piles up, that `sendfile` lets a damaged input through, that jobs which are cancelled together deadlock for memory, and that a partly suspended job is taken to stand still.

### Tests that their authors had changed

| test | verdict |
|---|---|
| `the_nodes_that_make_up_for_a_small_job_hear_of_it_at_once` | **Weaker.** With 7 threads it passed with `making_up` switched off, and with the original 16 it failed. Of 20 counts, ten failed, and of the rest only 28 noticed that switch. The planner has since been mended, and the 16 restored. |
| `starved/checkpoints-eat-shares.py` | **Weaker.** Counting checkpoints as service follows `net_error`, but it also came to use `--cgroups`. Default nodes gave 0.89 to 0.91 of a share, so they now have a case that is expected to fail. |
| the harness's `net_error` | It follows its definition: only timed work on checkpoints counts. But nodes report that themselves, and its cap, which is all their CPU time in the run, is loose. |
| `starved/loads.c` | Mended. Without `tw_main`, its children never ran their function. |
| the ledger's tests | As strict, except that two bounds of 300 s on waiting for another tenant are gone. Such a request now waits, as the changelog says. |
| the SDK's tests | Stricter for wrong values. Sound untagged enums inside other values are now refused, as they were in 7a560f1. |
| tests that now send SIGINT; `chroot` in place of `fork`; the transport's; cases that lost their marks | As strict, or stricter. |
| the worker's random calls | As strict for older calls. New ones are kept from waiting, and `vfork` and `rt_sigreturn` are left out. |
| `control/forget-takes-a-living-threads-last-copy.py` | Drains now move copies, so it ended before any `forget`. The auditor made it go on, and added a run with no drains. |
| the simulator's checks | As strict for copies that run. A paused one takes no step, and its mail is still checked. |
| the preload's test | It writes more slowly, but demands three warm moves for one. |
| `known_issue_every_random_load_is_shared_fairly` | The same, but seeds 3 and 7 now miss in place of 10 and 11. |

**Checked,** some only in part: rows 3 to 5, 8, 44, 74, 92 and 100 to 108. Plans and leases outside the leader's lock, and the start template, were only read and run under those loads.

## A seventeenth independent audit

A seventeenth auditor, who had written none of Tidewater, aimed for half an hour at large files, publishing, huge pages, births as parts of a cut, the queue and inputs by URL.
It used debug builds on crowded cores, with the nodes' folders on a tmpfs, so it says nothing about losses of power. It made no partitions or pauses.

| load | met | result |
|---|---|---|
| 18 jobs that use large files from processes, OS threads, handlers and mappings | in eight of them, 50 moves, suspensions, crashes, wiped disks and lost controllers | all as a native run |
| 5 jobs with rotten, misplaced or missing chunks | damage to one copy, or to both | right with one, and a clear failure with both |
| 4 ranks of 80 MB in huge pages, with shifting hot parts | 98 requests for a move, 16 suspensions, 49 crashes | no wrong page |
| 13 young rings that had just come to recover as a whole, 11 with ranks that had no checkpoint | crashes, wiped disks, drains, suspensions, cancels and a rival for the quota | one history in output, mail and files |
| 648 tasks in chained arrays, most of which publish | 11 crashes, wiped disks and failovers | each once, with nothing left reserved |
| 12 pairs of jobs | rot in the program or the input between them | right |

### Findings

80. **An array's tasks published over each other, with status 0,** if a name was changed, as `.git` is, or looked like another's suffix. Only the unchanged name was held for the first task (`stores/tasks-publish-over-each-other.py`).
81. **A read failed with `EDQUOT`,** if it was the first call to hear that a chunk had been refused. A plain `fread` loop saw 32 of 80 MiB (`files/full-storage-fails-a-read.py`).
82. **So did shortening a file,** so a program could not make room that way (`files/full-storage-fails-a-truncation.py`).
83. **An array whose input was missing when it started hung at its second task,** and gave no reason (`stores/array-misses-its-input.py`).
84. **A read-only shared view of a far part of a large file went stale,** with a notice. The documents admit that, but it was right before files had chunks (`files/far-view-goes-stale.py`).
85. **`--time` counted the time until a dead node was noticed.** A job that never ran ended with status 124 (`queue/time-limit-runs-on-dead-nodes.py`).

All have been fixed. After the first five, three more jobs with large files and 616 more tasks met 24 moves and faults. All were right, but one task of one second left no line or file, which led to the sixth.

A job that writes until `EDQUOT` and then exits delivers none of that file, since what it still has in memory passes the limit. It fails, and says so.

These guesses were wrong: that a handler or another OS thread disturbs a blocked write's progress, that `execve` loses the cache of chunks, and that a rank which goes back to its birth lacks the memory that it had freed.

### Tests that their authors had changed

| test | verdict |
|---|---|
| the cases in `promises` whose programs now map their large file | As strict for files in memory, but they no longer try the default, which is chunks. So the eleven were also run unchanged. Ten passed, and one could not tell, since it waits for 64 MiB of memory. |
| `control/jobs.c`, likewise | As strict, by reading: its cases need the bytes to reach the controllers. |
| `a_job_beyond_what_the_cluster_can_hold_is_refused_whatever_its_quota` | A job that fits alone now waits, as the changelog says. It still demands that nothing is overcommitted. |
| `a_new_leader_has_all_that_the_last_one_confirmed` | As strict. It leaves out only two new fields. |
| `a_thread_that_takes_over_its_worker_can_still_do_nothing` | It allows four more descriptors, all of them the worker's own poller's. |
| the fault campaign and its witness | Stricter, with a large heap, a large file and a promise about tasks. After a lost disk it also waits for files' copies, as the fault model allows. Its load has one more tenant, so an old seed no longer repeats an old run exactly. |
| the harness's reports from remote nodes | **Changed in meaning.** Capacity is now measured, as on one machine, but from the nodes' own reports. Shares on a cluster cannot be compared with earlier ones. |
| `written_files_stop_at_the_tenants_memory_and_then_at_its_storage` | As strict. It still demands the memory's refusal, under a smaller quota, and now the storage's too. |
| `a_program_that_escapes_the_log_fails_loudly_when_it_is_replayed` | As strict. It now asks for the recovery in which the escape can be seen, and its twin that prints keeps the default. |
| the dashboard's test; the simulator's seeds; the suite's excuses | Stricter. |
| the rest | Only new fields, new tests or another library. |

**Checked,** some only in part: rows 104 and 109 to 119. The dashboard's test was only read.

## An eighteenth independent audit

An eighteenth auditor, who had written none of Tidewater, read the code for stores and the queue, and aimed for an hour at the newest features in combination. It fixed most of its own findings, so those fixes await another audit.
The cores were crowded and the nodes' folders on a tmpfs, so it says nothing about shares or losses of power. It made no partitions.

| load | met | result |
|---|---|---|
| 73 chains of an array and a dependent job. Shell pipelines read S3 or a shared folder, map an input, stir a large heap and a large file, and publish. | 81 crashes, pauses and old, empty or rotten disks; 120 suspensions, 58 drains and 74 moves | all as a native run; one `.partial` folder was left behind |
| 363 rings that chain `rdtsc` and polls into their lines and files, and mostly fail or are cancelled | 127 faults aimed at their ends, and drains | 69,231 right lines and no wrong file, but workers crashed (finding 89) |
| 15 such rings with 37 MiB of files for each thread, on a debug build | 22 faults | three took over 70 s to end, and did so within 17 s of the last fault. Their files were not compared. |
| an upgrade from 7a560f1 with three heads, under `record.py` | 5 crashes | no violation in 39,289 messages |
| 25 shell scripts on large files and inputs by URL | no fault | as native runs, except that renaming an input is refused, and `diff` met the memory cap |

Nine of the chains and 79 of the rings were linked at fixed addresses. The drivers of these loads are not in the repository.

### Findings

86. **A paused node put an old job's files over a later job's in S3.** It made the `PUT` that it had been asked for when it woke (`stores/paused-node-publishes-an-old-file.py`).
    A check of the lease would leave the moment after it, and not all servers have conditional writes. So every file now goes by a multipart upload, which is closed before its job ends.
    In three runs each, in turn, 2,000 small files then took 2.9 to 4.3 s in S3, against 1.4 to 2.7, and 3.0 to 4.4 s in a folder, against 1.9 to 3.9.
87. **A private file was published readable by all** in a shared folder (`stores/private-file-is-published-to-all.py`).
88. **A node that had not mounted a shared folder failed its readers, and blamed the user** (`stores/unmounted-folder-fails-a-job.py`). An empty folder alone was no proof, since a user may remove the only file, so its inode must differ too.
    Listing and publishing on such a node are still a known issue.
89. **A cancelled job crashed workers without end** (`promises/delivered-thread-forgets-its-files.py`). [The fix for finding 73](bugs/second-delivery-cuts-a-file-short.md) was incomplete. The load's answers were all right, and only the nodes' logs showed it.
90. **The genome example merged samples that an earlier run had left** (`stores/genome-example.py`).
91. **With `--input old/run.py`, Python ran that for `run.py`, with status 0** (`stock/input-stands-in-for-a-script.py`). Imports after a byte order mark or a continued line were missed too.
92. **The SDK delivers another value if attributes make two names alike.** With `#[serde(alias = "B")] A(u8), B(u8)`, `B(1)` arrives as `A(1)`. Ten other awkward values arrived unchanged or were refused. This one is open.

A folder of Python modules with no `__init__.py` is still not shipped, so a script that catches `ImportError` goes on without it. The README's `$(tidewater build)` lacked the quotes that a path with a space needs.

### Tests that their authors had changed

| test | verdict |
|---|---|
| `state/huge-pages-swell-checkpoints.py`, `stores/publishing-survives-crashes.py` | Stricter. The first has its limit of 1 MiB again, and the second reads each file as it appears. |
| `security/allowances-add-up.py` | As strict. Only the intruders' start is synchronised. |
| the sleeping jobs in `replay.rs` | As strict. They now get the 14 s that the test named, which is still far less than their 25 s of sleep. |
| `memory/owner-cannot-get-memory-back.py` | As strict. No borrower can now free its memory by ending. |
| three tests of programs that are not PIEs | As strict for those that are linked too low, which alone are still refused. |

**Checked,** some only in part: rows 1 to 3, 8 to 11, 15, 20, 21, 28, 29, 33, 44, 48, 58, 67, 76, 92, 94 to 100, 105, 107, 109, 115 and 119 to 127.

## A nineteenth independent audit

A nineteenth auditor, who had written none of Tidewater, aimed for a quarter of an hour at 8e1857e3: the last audit's own fixes, programs at fixed addresses, the new MPI calls and the planner's changes.
It had four cores and a tmpfs, so it says nothing about shares or losses of power. It only read the SDK's change. The drivers of these loads are not in the repository.

| load | met | result |
|---|---|---|
| `shift.c` under `record.py`, as a PIE and linked with `-static`, with heaps of up to 80 MiB; and three of the storms | crashes, pauses, lost disks, drains, moves and cancels | no violation |
| a borrower with threads of 70 MiB, which the planner moved for five spikes | crashes and pauses | every page was right |
| ten coupled jobs on 16 nodes, which were given nodes of their own | 7 crashes of nodes, the controller or both; 2 drains | all ended rightly |
| 15,000 small files, a third of them empty, published to S3 and a folder | 28 crashes and pauses | all right, with no litter in the folder |
| 7,504 results of the new MPI calls on random groups and datatypes | moves, and kills of single processes | as Open MPI's, but for 42 long `Bsend_init` messages that were started again. One was worked out by hand, and Open MPI's was wrong. |
| 18 Python scripts with threads, pools, subprocesses and packages | no fault | 14 as native runs. Two need sockets, and two a folder with no `__init__.py`. |
| quotas, drains, SIGTERM and a cancel, with a process for each thread | kills of single processes | exactly the quota, and no process left |

No log had a panic or a worker's complaint.

### Findings

93. **A rank that only sends by `MPI_Bsend_init` runs out of memory.** `MPI_Start` skipped the step in which `MPI_Bsend` answers its receivers and waits for room, so every copy was kept.
94. **A job at the limit on processes is told to free memory.** With 1,024 descriptors, three nodes held 96 of 110 ranks, and the reason named only memory and mappings. This one is open.

### Tests that their authors had changed

| test | verdict |
|---|---|
| `queue/many-trivial-tasks.py` | Its bounds and load are the same, but it now runs beside no busy writer, which makes them easier to meet. It injects no fault, and no document promises that rate on a busy disk. |
| the governor's test of an expected tenant, `stores/genome-example.py` | Stricter. |
| the tests of shared folders, of the worker's memory, and of `spike-hot` on the model | As strict. Only their calls changed. |
| the harness's borrowers | A tenant whose lasting threads only sleep no longer counts as one, which can shorten a handover's figure. |

**Checked,** some only in part: rows 1 to 3, 5, 8 to 11, 15, 20, 21, 23, 27, 29, 33, 39, 100, 102, 107, 119 and 126 to 128.
