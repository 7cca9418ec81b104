# Holding a worker to its word

**The problem.** The sandbox kept a worker from reaching others, but the node believed much of what it said
about itself. We read every path from a worker's socket and shared page, assuming that its program had taken
it over, and then wrote that program (`tests/programs/native/hostile.c`). The holes below were found by
reading. Their fixes were written before the suite first ran, so except where this page says so, the
tests were not seen to fail on the old code.

| hole | fix |
|---|---|
| Memory was charged only when asked for. Page tables did not even show in its resident size. | `warden.rs` weighs the process. |
| A spawn with no ticket was recorded anyway, so the quota of threads was advisory. | The controller counts births. |
| A 3 GiB frame was buffered on the strength of its header. | A frame may not be larger than its worker. |
| File names and reasons of up to 8 MiB went, uncounted, into requests that all tenants share. | `wire/manners.rs` |
| Mail to threads that do not exist filled the one buffer for lookups. | The bound is for each job. |
| A worker that never read its socket, but kept asking, grew its queue in the node for ever. | The node stops listening. |
| `Started`, `Whole` and `Dropped` had no deadline, and a log had no end. | Patrols, and a bound. |
| After a forged TLS record, the next one opened normally. A caller that read on would have seen a splice. | The first refusal is final. |

## How much memory is too much?

A worker honestly holds more than its threads' charges: mail, logs, and records being sent.

- *Allow what it says its mail takes.* The cheat just says more. Rejected without building.
- *`RLIMIT_DATA` or `RLIMIT_AS`.* The first is evaded by writing and then protecting; the second counts
  extents, which are huge and empty. *Cgroups* need root or delegation.
- *Allow an excess, bounded by the quota and by the node's room* (chosen). It needs no word from the worker.
  Being wrong costs an honest job a restore. It catches a cheat at about twice its quota, not at once.

Lowering a quota takes nothing away, so the bound is the highest quota during the job's life.

## The cheat's neighbour paid too

We expected stopping a cheat to be enough, and the simulated test agreed, at 2 CPUs and within 12%. On a
real node of 0.2 CPUs, shared equally, the honest job got 0.074, 0.077, 0.083, 0.081, 0.080 and 0.079 in
successive 15 s windows, and the cheat 0.089 to 0.103 (the machine's load was over 200). The cheat runs in
bursts at a whole CPU. Each burst overdrew the *node*, which cut everyone's rate to repay it, and the credit
from the pause that followed was capped. Now an overrun counts against the node only as its worker repays it.

In the first window after that change, at a load near 100, the honest job got 0.088 and the cheat 0.111. A cheat
that also forged its shared page got 0.029. It still gains the tenth that the governor tolerates.

**Most of the 12% that then seemed to be missing was a mistake in the test.** On an idle machine it failed every time: the
honest job got 0.078 and 0.080. But the test's bystander belongs to the same tenant, and over those 30 s it took
0.019, so the tenant had 0.0996 of its 0.1. On a busy machine the bystander must have done less. The test had asked for 0.085
for the one job, and now asks for 0.097 for the two.

What remained was real: the tolerated tenth was charged to the node, so by arithmetic a cheat that stays just inside it
takes 5% from an equal neighbour for ever. Now whatever a worker takes beyond its rate counts against nobody else,
and a stopped worker repays at its rate exactly. The price is that the node can exceed its CPUs by a tenth of a cheat's rate.

## What fuzzing found

200,000 mutants each found nothing in the loader or the decoders. Random talk with a real node was the
target that paid. Within 30 conversations of learning to ask for room for mail, it crashed both nodes of its
cluster: a grant came back for a job that had left meanwhile. An honest job could have done the same.
