# Charging tenants for the node's work

A thread that checkpoints in a loop uses little CPU itself, and makes its node use a great deal. On a full machine that came out of
the node's capacity, and so out of every tenant's share. `cargo xtask bench flood` shows it.

## The design

- The node counts each tenant's mail, log writes, checkpoints and moves by hand at list prices, and scales them down to the CPU time of its
  own process. Timing each packet would cost more than routing it. Moves that the planner orders are not counted.
- A tenant pays only for what it takes from others, so the charges are at most the CPUs that the machine fails to deliver. Charging on
  a machine with cores to spare would only leave CPU idle.
- A tenth of the tenant's share of the node is free, and at least a twentieth of the node. Ordinary jobs should stay within that. A tenant that spends twice as much pays for all of it.
- The governor takes the charge out of the tenant's share, and the planner counts it as service. If that is not enough, the tenant's
  checkpoints wait, except those that replace a lost copy.

## Wrong guesses

- **Its worker's rate would slow the flood.** The flood needs almost none of it, so the checkpoints themselves must wait.
- **The flooder would contend.** Its threads are blocked, so the planner saw a tenant far within its share and gave it most of the
  node. A thread that waits for work which is being charged now counts as wanting a CPU.

Moves by hand are charged and never delayed, since a request that is carried out late may no longer be wanted.

## Figures

On one node of 4 CPUs and 4 cores, the spinner is due 3. It got 2.60 to 2.67 in four runs, and 2.20 in one run before this change.
That is still 11 to 13% short.

On two nodes that share 4 cores it got 2.16, against 2.00 with no charges, in one run each. There the other node holds the copies, and
can charge only through the planner's account. That had so little effect because [most of a checkpoint's time was not counted](bugs/neighbour-pays-for-checkpoints.md). The kernel's own threads for the disk and
the network are not charged at all. Floods of mail and of moves were not measured.
