# After an upgrade, a mapped file counted twice

**How it showed.** Under a limit of 80 MiB, a job of 0.3.0 wrote 60 MiB, mapped it, and got EDQUOT as it appended 10 more.

**Found by.** An independent test.

**Cause.** When storage came to be granted, the forecasts of older jobs stopped telling the leader which chunks they were about to drop.

**Fix.** They tell it again. They ask at the same writes as before, so replays are unchanged.

**Test.** `tests/cases/upgrade/upgrade-refuses-a-write-after-a-mapping.py`.

**What is left.** Another independent test had such a job refused 7 to 13 MiB into a second file of 15, with no mapping. That had [another cause](upgrade-refuses-a-second-file.md).
