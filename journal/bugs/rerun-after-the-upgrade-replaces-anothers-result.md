# A rerun replaced what another task had published under 8d25f939

**How it showed.** Task 1, run again after the upgrade, replaced task 0's `result`.

**Found by.** An independent tester of upgrades and upkeep.

**Cause.** 8d25f939 marked no files, and a file with no mark is replaced.

**Fix.** The catalog is asked which of that release's tasks succeeded with a file of that name at that time. Sparing every unmarked file was rejected, since a rerun of a whole array would then leave all its old results.

**Test.** `tests/cases/operator/rerun-after-the-upgrade-replaces-anothers-result.py`.

**Cost.** This needs the old array's records, so it ends with `rm`, and it trusts the store's clock to within 5 s.
