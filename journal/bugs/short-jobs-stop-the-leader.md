# A stream of short jobs stopped a large cluster's API

**How it showed.** With 600 nodes and 200,000 threads, 16 short jobs a second left requests unanswered for up to a minute.

**Found by.** `spike-target` on 200 machines.

**Cause.** Each new job was placed at once, under the leader's lock, after a survey of every job on every node. Nothing bounded the time that this took in all, so past one job for each survey's time the requests queued without end. Jobs that had lost threads each had a survey too.

**Fix.** Placing jobs at once gets a quarter of the leader's time. Past that they wait in the backlog, where up to 256 share one survey. So a longer backlog is worked off faster. Where a survey takes under 2 ms nothing changes.

**Test.** Unit tests of the backlog, and `jobs_that_share_a_survey_see_one_another`. The measurement is the controller's `short_jobs_among_two_hundred_thousand_threads`: a real leader, 600 nodes that are not real, and 32 jobs a second for 15 s. Each job's time includes 10 s for its cancellation. In alternate runs on a crowded machine the medians were 36, 31 and 26 s before, and 12, 11 and 11 s after.

**What failed.** Real processes did not show it on one machine. With 600 nodes and two jobs of 10,000 sleepers, 16 jobs a second all ended within 5 s before the fix, since that survey is small. With 48 such jobs the machine nearly ran out of process ids. So `spike-target` itself has not been run again.

**Cost.** Jobs that share a survey are placed with the shares worked out for the largest of them. A new job can wait up to 3 s for its turn.
