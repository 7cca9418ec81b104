# After an upgrade, a queued job saw empty folders

**How it showed.** A script that 0.3.0 had queued looped over a shared input's folders, and failed on an empty one, which that release never showed.

**Found by.** An independent test.

**Cause.** A queued job's inputs are listed as it starts, and listings did not go by its behaviour.

**Fix.** Empty folders are left out of an older job's listing.

**Test.** `tests/cases/upgrade/upgrade-shows-a-queued-job-empty-folders.py`.
