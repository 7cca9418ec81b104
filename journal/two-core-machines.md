# The target on machines of two cores

**The problem.** [`spike-target`](sixteen-machines.md#the-target) has three nodes of 1.1 CPUs on each machine, and jobs of four ranks that no node can hold. It is
judged against CPUs that its machines cannot deliver, so no planner could pass it. [`spike-600-machines`](../scenarios/spike-600-machines.toml) has the same threads, bytes and tenants
on nodes with default flags, and opens with the arithmetic that shows that it can be passed. Its shots have two ranks of the same size, so that one fits a machine.

## Sixty machines

**The question.** One machine of 32 cores holds 12 such nodes, on one disk, and without the sleepers' bytes. When each of 60 has 2.7 GB of threads, a disk and a link of its own, and a network driver that takes its cores, does
the objective hand over within 10 s and keep P4, with three controllers and no lost lease? Do the disks stay even? Sixty is the fewest on which 2,000 threads move at once.

The VMs have 8 GiB, and links that measure 2.5 to 4 Gbit/s with round trips of 2 ms. Their network is a tunnel that runs on their own cores, and their hosts
withhold a twentieth of those at rest. The controllers and the harness had four more VMs of four cores. Speeds vary between VMs and runs, so only large differences mean anything.

**The later questions,** each written before its run. Do cores that a tunnel shares do better under the arbiter than paced (2)? With the first run's faults mended on the model, is the handover
warm (3)? Is P4 kept with no flag, now that the arbiter is the default and starts are cheaper (4), and by the final planner (5)? Are all answers right, and no healthy lease lost, when a
tenth of the machines go for good at the peak (6)? That is the next rung's fault, on this rung's machines, which were put in ten racks for it.

### Every run

**The rung is not passed, so 200 machines were not tried.** The borrower is back at work within 10 s, but the owner misses P4, and a few late windows keep `net_handover_s` from it.

| | 1 | 2 | 3 | 4 | 5 | 6, a rack lost |
|---|---|---|---|---|---|---|
| code | d7e763d9, with the objective | the same | and drafts of cf054b85 and d01b12ce | a341ac1b | 2834203e | the same |
| cores | paced | `--arbiter` | `--arbiter` | default | default | default |
| seed | 2192083375 | 3299099922 | 156503129 | 2097215666 | 2066580746 | 4009471031 |
| right answers, wrong ones | 884, 0 | 933, 0 | 991, 0 | 1,147, 0 | 1,138, 0 | 1,053, 0 |
| healthy leases lost; renewals with under half left | 0; 9 | 0; 0 | 0; 0 | 0; 2 | 0; 0 | 0; 0 |
| `packed_s`, `working_s` | 8.8, 11.7 | 6.1, 6.2 | 3.3, 3.6 | 2.1, 2.9 | 4.1, 8.0 | on 24 machines after 3 s, and undone by the fault |
| GiB sent, of about 18 displaced | 12.0 | 12.1 | 2.7 | 2.1 | 3.2 | |
| `net_share_first_s` | 0.9 | 1.4 | 1.2 | 1.1 | 0.4 | 1.2 |
| `net_lapses` | 0.50 | 0.12 | 0.31 | 0.036 | 0.040 | 0.33 |
| **`net_handover_s`** | 58.7 | never | never | never | 48.9 | never |
| **`contended_error`**, which was also `net_error` | 0.205 | 0.171 | 0.161 | 0.118 | 0.123 | 0.281 |
| `fair_error` | 0.210 | 0.177 | 0.163 | 0.123 | 0.128 | 0.331 |
| `idle`, `node_overhead` | 0.052, 0.079 | 0.021, 0.084 | 0.028, 0.069 | 0.014, 0.061 | 0.013, 0.069 | 0.012, 0.104 |
| `useful_work` | 0.64 | 0.69 | 0.79 | at most 0.80 | at most 0.77 | at most 0.61 |
| moves; those of sleepers before the cycle | 45,192; 24,126 | 46,364; not kept | 27,135; 9,256 | 24,054; 10,519 | 25,179; 7,266 | 21,842; 2,770 |
| longest decision, ms | 29 | 124 | 52 | 35 | 53 | 36 |

In each run the timeline cancelled about 70 shots, whose answers cannot be checked. One more start was stopped after half a minute, in its native runs, since the build that was meant for it had failed. All of it took 110 core-hours.

**Growing back was not judged** in these runs, and [now is](#the-judge). The borrower was on all the machines again within seconds, but one that holds a thread of 2 GB is never within a fifth of its even part, so `regrow_s` has no value.
That, and the net keys as the verdict, were put in after run 3. No load, time or limit was changed.

### What the first run showed

Every answer was right and no lease was lost, but the handover took too long and P4 was missed. Each VM's `/proc` was sampled every second, and five were profiled.

1. **Sleepers were moved 24,000 times, with 132 GB, before the cycle began.** Each is busy for the 8 ms in which it fills its heap, and a move costs five times that.
   [The rules had a test for this](sixteen-machines.md#a-tenth-of-the-target), which the objective lacked. Its own test asked that fewer than half a thread of the job be ready,
   and among 334 some always are, if only for their checkpoints. Moves then kept the job "disturbed", so its demand was not measured again.
2. **A cold move costs its bytes twice.** The next checkpoint goes to a new pair of disks, and so is written whole to both. At rest the nodes were still sending 300 to 600 MB a second,
   where the borrower's changes are 55. They used 7% of the capacity, and the tunnel as much again.
3. **Tenants of two CPUs packed the borrower.** Any rival that contended and was due a machine could start a packing, once noise had moved the borrower's share by 2.5 machines. The last time was 3 s before the
   spike. Each packing left out the machines that the owner's shots were on just then, and so changed the order by which checkpoints are placed. Of 20.6 GB that moved in the handover, 13.2 were sent.
4. **Shots were parted.** A machine delivers about 1.7 CPUs, and a shot wants 2. So it was born on two machines, or moved there, on the presumption that a link costs a tenth.
   With steps of 1 ms it costs half. A shot ends before that is measured. Outside the spike the owner had 14 of its 24 CPUs.
5. **A lease came within 0.18 s of lapsing** when the 16,000 sleepers all woke to check their heaps. That machine's cores were full, half of it in the kernel.

Disks were no trouble: each used 3.3 to 8.1 GB of its 24. The leader's lock was held 28% of the time, much of it probably for the harness's listings, and its longest decision took 29 ms.

**The arithmetic was wrong in one place.** It takes a shot that has a machine to itself to get two CPUs. It can get only about 1.75, and the judge asks for 2.
That is 3 CPUs for the 30 s before the spike, or 0.04 of the owner's worst minute, so the target still stands, with less room.

### What was mended

| change | what it gained | cost |
|---|---|---|
| The arbiter, which is [now the default](core-arbiter.md) | Run 2 against run 1. | |
| A crowd's thread stays unless it would use as much CPU in 3 s as its move takes. For a job's first 20 s it counts for no more than its due. | Sleepers' moves fell by more than half. The model does not show this fault, so no test holds it. | A new job of many large threads that is badly placed, and is neither spread nor packed, waits 20 s. |
| A rival with under 4% of the cluster starts no packing. | With the row above, the handover became warm. They were not measured apart. | On over 25 machines, such a rival has its share by weights alone. |
| A coupled job with a rank for each core starts on one node that delivers 70% of them, and is not parted for 20 s. | Outside the spike the owner went from 14 CPUs to 17. | Such a job may lack up to 30% for that long, where links are fast. |
| On over 32 nodes, a contender's coupled jobs avoid the machines that a borrower will keep. | Of 72 shots, 13 lay there on the model, and then 8. On the VMs 20 had, and got no CPU. In run 4 most had left after 10 s, but the planner had other changes too. | |

### What was left

- **P4.** Outside the spike the owner is due 24 CPUs, and gets 18.5. Its twelve machines deliver about 20.5 to tenants, and the rest goes between shots and while ranks wait for each other.
  In the spike both large tenants are 6% short, which is the nodes' own work. No thread of theirs takes over a quarter of that. So the worst minute has 165 CPU seconds lost outside the spike and 140 in it, where 255 are allowed.
  The borrower and the worst small tenant were at 0.085 and 0.094 in run 4, and both at 0.101 in run 5.
- **Late lapses.** The owner rests at 94% of its due, and **every 2 s all tenants lose 4% more for 0.4 s.** Nearly every late lapse falls there. The tunnel and the kernel's workers are busier then, on all machines at once.
  It keeps time with the timeline and not with the wall clock, so it is probably a timer that began with the borrower's job, or else the harness. It was not found.
- **The warm-up still moves far too much.** Sleepers move 3,000 to 10,000 times in their first half minute, and the borrower 5,000 to 7,000 times, nearly all of it cold. Thousands more move as the sleepers end.
- **A lost rack costs P4.** Its threads were back within 5 s, with the lease. But every lost copy is made again at once, at 2 to 3 GB a second in all, and for 8 s the nodes and the tunnel took two thirds of the cores. In those readings
  the planner began to pack the *owner*. It spread the borrower over all the machines 18 s after the fault, in the spike, and shots were parted again. The arithmetic of `spike-200-machines` has the bytes about right, but not what the planner
  makes of them. Repairs need a budget of CPU, and shares must not be forecast from them. This has not been taken back to one machine.
- **The controllers' VMs matter.** In run 3 the host withheld half of the leader's cores during the spike. A burst was then admitted after 98 ms and not 12, and 37 small tenants missed P4. In run 4 none did.

## Sixty machines again

**The questions,** each written before its run. What runs on every machine each 2 s, and what do the nodes and the shots' machines spend their CPU on (7)? One machine has no tunnel and no
hypervisor of each node's own. So every VM is profiled, at 199 Hz, from before the first job.
Does the rung pass once sleepers take no timed checkpoints, and shots are not parted (8)? What they cost is mostly the tunnel's work, which one machine does not have.
What does the release's own code give, with the mended regrowth and no profiler (9)? Only if that passes is it run again, and both must pass before the next rung.
The host withheld 70% of the leader's time in run 9, so it could not tell slow VMs from slow code. Which was it (10)? The controllers' VMs are tried first this time, and there is no third try.
Are all answers still right when a rack is lost while 16,000 threads rest on checkpoints that are minutes old (11)?

**The rung is still not passed, so 200 machines were not tried.** Run 10 was the first to meet the four targets: handover, P4, leases and answers. It failed on regrowth, and run 9 failed on the same code.

| | 7 | 8 | 9 | 10 | 11, a rack lost |
|---|---|---|---|---|---|
| code | before the changes below | with them | and [regrowth by the way that threads came](against-0.3.0.md) | the same | the same |
| seed | 3951071144 | 2951223154 | 2417471666 | 2507555756 | 3556168967 |
| withheld by the hosts: of nodes' time; of the leader's | 0.08; not read | 0.07; not read | 0.05 to 0.24; **0.70** | 0.05 to 0.29; 0.21 | not read; 0.03 |
| right answers, wrong ones | 1,114, 0 | 1,095, 0 | 1,015, 0 | 1,000, 0 | 1,086, 0 |
| healthy leases lost; renewals with under half left | 0; 0 | 0; 2 | 0; 0 | 0; 0 | 0; 2 |
| `packed_s`, `working_s` | 2.4, 2.5 | 2.1, 3.5 | 8.0, 8.3 | 3.2, 7.3 | undone by the fault |
| GiB sent, of about 18 displaced | 2.3 | 2.7 | 5.2 | 2.8 | |
| `net_share_first_s`, `net_lapses` | 0.4, 0.053 | 1.2, 0.004 | 2.9, 0.025 | 1.2, 0 | 0.4, 0.32 |
| **`net_handover_s`** | never | 42.6 | 56.5 | **7.3** | never |
| **`contended_error`**, which was also `net_error` | 0.125 | 0.124 | 0.247 | **0.088** | 0.278 |
| of the owner, the borrower and the worst small tenant | 0.125, 0.086, 0.116 | 0.084, 0.072, 0.124 | 0.088, 0.094, 0.247 | 0.088, 0.077, 0.082 | 0.275, 0.092, 0.278 |
| `regrow_s` | not judged | 13.8 | never | never | never |
| `idle`, `node_overhead`, `control_overhead` | 0.012, 0.068, unknown | 0.008, 0.046, 0.004 | 0.015, 0.049, 0.004 | 0.008, 0.047, 0.004 | 0.010, 0.084, 0.006 |
| the owner's CPUs of 24, before the spike and after | 18.3, 17.4 | 19.6, 19.3 | 18.8, 18.1 | 19.9, 19.3 | |
| moves; those before the spike | 21,172; 12,252 | 26,750; 17,533 | 19,540; 11,197 | 19,270; 10,168 | 24,075; 12,745 |
| longest decision, ms | 20 | 28 | 88 | 16 | 30 |

The harness had 8 cores. Runs 7 and 8 were profiled. Before run 10 one controller's VM was replaced, as it had lost a quarter of its time in a trial of 4 s. Its successor lost 0.62 in the run, and the other follower 0.55.
The timeline cancelled about 70 shots in each run. All five took 94 core-hours.

### The beat is the tunnel's

It is there before the first job, while the nodes are idle: every 2 s the tunnel's process and the kernel's workers for its sockets take 5 to 6 CPUs of the 120 for a tenth of a second, and less on either side.
The nodes' threads do not rise with it. It came 1.9 s into each 2 s of the timeline in run 7, and 0.3 s in run 8, so it keeps no time with the timeline after all. We had suspected the borrower's checkpoints, the harness's listings and the
kernel's reports of free pages, which also come every 2 s. The judge takes capacity as a mean over a second, so the beat counts against the owner, and was left so. An owner that rests at about 97% of its due rides it out.

### Where the nodes' CPU went

In percent of a machine that the owner had to itself in run 7's spike: tunnel and kernel's workers 4.0, the node's main thread 1.2, transport 1.1, checkpoints and their disks 1.3, the arbiter 0.4. No function stood out.

**Sleepers took four fifths of the checkpoints,** by arithmetic: 16,000 of them, once in 51 s. A job has about 20 on a node, in ten steps and for four partners, so nearly each is a batch of its own. That dials twice, starts kernel threads on two nodes,
syncs two disks, and keeps a tether pinging for 3 s. All of it saves nothing new.

| change | what it gained | cost |
|---|---|---|
| [No timed checkpoint](../crates/node/src/replicas/saves/stillness.rs) if no thread of the worker has run for 30 s and since the last, and the copies lie where they should | In the spike, for each machine: transport fell from 1.1% to 0.3, checkpoints and disks from 1.6 to 0.6, the tunnel and kernel's workers from 4.0 to 2.3. | Under 4 KiB of mail that comes for such a thread stays with its sender until it wakes, as under `--checkpoint-every never`. A sleeper beside a busy thread of its job gains nothing. |
| A small job on one node that waits 50 times for each second of CPU is presumed coupled again | Orders for a single rank of a shot fell from 14 in the spike to 2, and the owner's machines with an odd count of ranks from 5.3 to 0.3. Runs 9 and 10 had 2.5 and 1.2, so that is not all. | A free job of few threads that trades messages so fast on one node is not parted rank by rank. |

The two were measured together, one run against one. The second cause was found by reading: a job starts at 0.55 coupled, one reading without a wait takes it under a half, and on a node that it keeps busy no later reading counted.
Its test on the model was not seen to fail without the change.

**The first rule for stillness never fired.** It asked that the worker's runnable time stand still. But a confirmed checkpoint wakes its thread for 0.1 ms, only to block again, so each checkpoint called for the next. Now runners say when a thread's own code has run.

### The judge

Both easings are undone. `overhead` is due on fleets, since nodes now report their workers' control threads. `regrow_s` is due too.

| for a thread of 2 GB, where an even part is 0.6 | |
|---|---|
| Do not judge its machine | That machine could then have anything. |
| Allow every machine one largest thread more | With 2 GB of slack, bytes would not be judged at all. |
| **Take off only a thread that alone is over 120% of the largest possible even part** | Chosen. Where the old rule could be met at all, this is the old rule. Its machine must still be within a fifth in all the rest. |

### What is left

- **Regrowth stops just short.** The borrower is on all 60 machines within seconds. In run 10 one machine then stayed at 356 MB, where the even part is 556, and in run 9 one had 671 at the end. By reading, threads move only from a node that is beyond its part,
  and only if that pays, so one that is left low may stay so.
- **Small tenants have little slack.** Four bursts a minute may lose 2 s in all. In run 8 one began on an owner's machine just as the spike ended, queued there, was moved, and ended 1.2 s late. In run 9 the starved leader made starts three times as slow,
  and the median burst took 1.33 s and not 1.08.
- **A lost rack costs P4,** as before, and nothing was changed. Threads were back in 4.5 s. Repairs then ran at 2.4 to 3.4 GB a second for 7 s, and left tenants 21 to 40 CPUs of 108. The planner began to pack the owner 6 s after the fault, and spread the borrower over 46 machines.
  Repairs need a budget of CPU, and shares must not be forecast from them.
- **The warm-up still moves 10,000 to 17,500 threads.** Most orders say that no weights could give a tenant its share. The first come while the borrower's threads wait for their first checkpoints and for one another, so that nodes seem idle.
- **A few shots start on machines that the borrower shares,** and starve there for up to a minute.

## Copies by free space

**The problem.** A disk counted as crowded once checkpoints took a quarter of its room, and then got no copies for a retreat. On a well-filled cluster that is every disk,
so no copy lay where a move would want it. And nothing else heeded the flag: a thread's own copy, and those drawn by lot, went to a disk until it refused. About 30 of 200 filled in `spike-target`.

**The rule.** Nodes report their free bytes. A disk is crowded if it is that well filled *and* has under three quarters of the median's free space. It then gets no new copy
of any kind, unless the other choice would put both copies in one rack, or one on a draining node.

| option | |
|---|---|
| Weigh each draw by free bytes | Every node needs every disk's figure, in each heartbeat's answer, and copies would move whenever the figures did. Dropped on paper. |
| Under half the median | It leaves more moves warm. But copies keep coming for two heartbeats, which was 35 to 50 MiB in the old case, and that disk would reach 138 of its 160. Dropped on paper. |
| The median alone | A disk of 100 GB among some of 4 TB would never hold a copy. |

`small-disk-among-large-ones.py` has one disk of 64 MiB among three of 400. Before, it held 51 and 56 MiB in two runs, and now it stays under 48. On the VMs no disk was more than half full,
so the rule hardly came into play there, and **warm moves on well-filled disks are shown only by the rule's unit tests.**

**The cost.** A thread on a crowded disk's own node sends both of its copies over the link. A report grows by about 10 bytes.
