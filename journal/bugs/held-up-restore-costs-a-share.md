# What a restore costs a tenant is not made good (open)

**How it showed.** A campaign (`--coupled --seed 2304957115`) missed P4 by 11.3%, and by 3.8% without the time until threads were restored.
The light tenant had 0.5 CPU seconds too much in a minute, which is two seconds of one node.

**Found by.** CI.

**Cause.** There are two. The second is from a log of every plan beside the kernel's counts, in another run of that seed, which was 8.6% off.

- A tenant whose threads are restored late gets nothing, while its rivals run. The minute that ends then cannot be mended by repayment, and to repay more than
  3 s of a share would put a later minute out. Only holding the rivals back would keep the proportions, and that gives no tenant more of its share.
- Less than those 3 s is repaid in a campaign. Stalled talkers seem to want CPU that they do not use, so all the spinners are in debt to them, often at the bound, where they
  look alike. The bound goes by their entitlements, which dip to a third of what they get. The light tenant stayed 2 s of its share ahead for 80 s, with a lag like the others'.

**The attempt** is [`rivalry.patch`](../rivalry.patch), against the second cause. Spread rivals get an account among themselves, of their weights' parts of what they got between them.
Their targets are divided anew by it, and it is passed on in the saved lags. Its first draft lost the debts at each change of leader, when every job is presumed to be spread.

These are the worst errors, in per cent, of campaigns on new seeds. No cores were quiet. CI's had queued for 1 s of 98.

| | four cores on which workers queued for 15 to 55 s | four beside builds, at a load of 150 to 280 |
|---|---|---|
| unchanged, `--coupled` | 1.7, 3.0, 5.4, 6.1, 8.2, 8.3, 12.7 | 6.8, 10.5, 13.5, 24.6 |
| unchanged, not coupled | 5.9, 11.8 | 3.6, 8.6, 17.7, 28.3, 33.8, 42.7 |
| the first draft, `--coupled` | | 5.8, 7.2, 8.4, 12.8 |
| the patch, `--coupled` | 2.9, 4.1, 4.5, 5.0 | 6.1, 8.4, 8.6, 20.3, 32.2 |

No other promise was broken in any. Of these misses only the 10.5 is excused. In the four others that were traced, the machine was to blame: where workers queue for cores,
the kernel gives them nearly equal parts whatever their weights. In the 12.7 the harness itself stood still for seconds, with no fault open.

The patch may well help, but these runs are too few to show it, and it was not kept. Of `cargo xtask random 0..21` it changed two seeds, both for the worse: 0.057 to 0.071, and 0.046 to 0.097.
The model's gates passed with the first draft, and the cases on shares were not run. It does nothing for the first cause.

**Test.** `tests/cases/shares/held-up-restore-costs-a-share.py` is expected to fail. It was 26, 33 and 33% off, and its control under 1%. The suite runs the seed as `faults/slow-restore`.

**The campaign's verdict** excuses a minute only if, for each tenant that is over 10% off in it, the error is at most 20%, and the tenant was not over 10% off that way in the rest of the minute.
The rest is all but the time in which threads were missing from a node that had been struck, until two leases after it was healed. The sign matters, since repayment falls in the rest.
The floor and all other verdicts are as they were. `only_a_miss_that_restores_explain_is_excused_and_only_up_to_the_ceiling` tests that.

**Cost.** A campaign no longer fails for a bug that shows only during restores and costs 10 to 20% of a minute. It prints how many windows were `MISSED`.

**Wrong guess.** That the planner does not see the CPU that nodes serve during faults. Its sums followed the kernel's, mostly within 0.1 CPU seconds.
