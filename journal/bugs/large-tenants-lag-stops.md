# A large tenant's lag stopped at what small ones could owe

**How it showed.** A [stranded borrower](borrower-is-stranded.md) had a third of its share for 50 s, and its lag stayed at 0.8 s, where the bound is 3. So the largest errors raised the least alarm.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The sum of the contenders' lags was written off, as CPU that nobody had got. A small tenant's debt is cut off at 3 s of its own share, so the rest of the large one's lag was in that sum.

**Fix.** Only what the contenders really lacked between them is written off, and whatever lag all of them have alike.

**Test.** `a_large_tenant_is_owed_more_than_a_small_one_can_owe`, in `planner/account.rs`.

**Cost.** None was measured. A tenant that is the only one to want more than its share still runs up no lag, since there is nobody to take CPU from.
