# Time that a busy host takes is not made up (open)

**Found by.** CI. Ten steps that judge shares failed on a machine whose host took 28% of the CPU.

**How it showed.** A node offers one CPU of four cores, and all four are taken away for 40 ms in every 100. That leaves 2.4, yet both tenants were 27% short. With 33% taken in random bursts, `audit/honest_mover` had one tenant 14% short and the other 36%.

**Cause.** A worker saves up its rate for only 20 ms (`BURST_S`), and a node hands out at most 1.25 times what it offers (`MOST_BUDGET`). The node then takes its capacity for lower than it is, and hands out no extra at all. That last step is from reading.

**Attempts,** two runs each:

| change | short by |
|---|---|
| none | 27% |
| `MOST_BUDGET` of 2 | 23%, 26% |
| that, and `BURST_S` of 0.1 | 20%, 21% |

The guess was that the budget alone explained it, since 0.7 × 1.25 matched one tenant's 14%. It does not. Neither change comes near 10%, and both loosen how closely a node keeps to its CPUs, so neither was kept. What is left to try is to count the time for which a worker was runnable and not running, and to repay just that.

**Test.** `tests/cases/shares/taken-time-is-not-made-up.py` is expected to fail. [The gate](../gate-on-a-busy-machine.md) excuses this cause, up to a ceiling.
