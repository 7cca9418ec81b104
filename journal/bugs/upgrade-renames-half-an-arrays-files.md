# An upgrade renamed half of an array's dot files

**How it showed.** The array published `parts/.done-0` and `parts/_.done-1`.

**Found by.** An independent tester of upgrades and upkeep.

**Cause.** A folder that 8d25f939 made has no mark, so it counted as the user's.

**Fix.** A job that an earlier release admitted guards no folder, as then.

**Test.** `tests/cases/operator/upgrade-renames-half-an-arrays-files.py`.

**Cost.** Such a job can still replace its user's dot files.
