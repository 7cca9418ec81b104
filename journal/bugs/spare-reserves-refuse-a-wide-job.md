# Spare reservations refused a wide job

**How it showed.** 512 ranks wrote 55 MiB in all under a limit of 100 MiB, and about 150 got `EDQUOT`.

**Found by.** An independent tester of the reservations.

**Cause.** [Each reservation](small-results-pass-the-limit-together.md) had 1/256 of the free room to grow in, however small it was.

**Fix.** It has at most a sixteenth of its own size. The ranks' room for last words is at most 1/64 of what was free, all together.

**Test.** `tests/cases/files/spare-reserves-refuse-a-wide-job.py`.

**Cost.** A growing result calls the leader about four times as often.
