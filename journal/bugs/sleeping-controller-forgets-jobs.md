# A controller that slept for two weeks deleted every ended job as it woke

**How it showed.** An independent audit paused a single controller just after a job had ended, and moved its clocks on by 15 days, as when a laptop sleeps. The job and its output were gone before anybody could fetch them.

**Found by.** A later independent audit.

**Cause.** Ended jobs are kept for 14 days of the cluster's uptime. That was read from a clock that also runs while the machine sleeps.

**Fix.** The leader adds up the gaps between its own ticks, and leaves out any gap of more than ten seconds.

**Tests.** `tests/cases/promises/sleeping-controller-forgets-jobs.py`, and `an_ended_job_is_kept_for_two_weeks_of_leading_whatever_the_wall_clock_says` in the controller.
That test used to jump days in one tick. It now ticks through the same days, and also checks that a jump deletes nothing.
`tests/cases/control/reused-key-gets-old-job-id.py` had a job forgotten by such a jump too, and now shortens the two weeks with the hidden flag `--keep-ended-jobs`.

**Cost.** None. No format changed.
