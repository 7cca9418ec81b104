# A link to `/job` is left out

**How it showed.** `ln -s /job x` did not arrive. The status was 0, and a notice said that the job could not read `/job`. Links to `/job/x` and `$PWD` arrive, and 0.3.0 delivered this one as a folder of links.

**Found by.** An independent test.

**Cause.** By reading, `name` in `results/links.rs` resolves `/job` only before the last part of a link's text.

**Fix.** None yet, and none was tried.

**Test.** `tests/cases/changes/link-to-job-is-left-out.py`, which is expected to fail.
