# Slow disks under etcd let leases lapse

**How it showed.** Both `stops_no_thread` tests of `rust/cli/cluster/controllers` failed in one run. Their two clusters' leases lapsed in the same two seconds, for 0.4 to 3.1 s, and no takeover was under way.
During that step the host took 40% of the CPU, other programs used 35% of its cores, and the slowest sync took 586 ms.

**Found by.** CI.

**Cause.** Probably the syncs, since they alone repeat it. Which write a renewal waits for was not traced.

| trial | leases |
|---|---|
| Both tests on four cores, beside 16 spinning processes, with 30% of the time taken in bursts; twice | held |
| Both tests, with their disk frozen once for 3 s, or for 0.5 s in every 2.5 | held |
| Both tests, with their disk frozen for 2 s in every 4 | lapsed in one |
| No fault, and every sync of three members takes 600 ms | lapsed in 4 runs of 4, and in one run of 0.3.0 |

A first guess, that a takeover had been slow, was wrong.

**Fix.** None yet, and none was tried. The two tests are now the step `rust/cli/cluster/leases`, which has cores and a disk of its own, with the same faults and verdicts. Both series of faults still run on a real disk, and must end no session there.
`audit/lose_each_head` has the same verdict on a shared disk. It has not failed, and is unchanged.

**Test.** `tests/cases/record/slow-etcd-disks-let-leases-lapse.py`, which is expected to fail.
