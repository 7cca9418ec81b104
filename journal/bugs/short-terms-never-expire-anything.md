# Ended jobs and unused uploads were kept for ever if the leader changed often

**How it showed.** It was not seen on a cluster. In a test, leaders that each lasted four minutes never removed an upload or an ended job, so both would count against their tenant's storage for ever.

**Found by.** An independent tester.

**Cause.** A leader first saved the cluster's uptime after ten minutes, and first aged uploads after five. A shorter term counted for nothing.

**Fix.** A leader saves the uptime and forgets old jobs after 10 s, and then at intervals that double up to ten minutes. So at least half of any term of over 10 s counts. Uploads age whenever the uptime passes a multiple of five minutes, whoever leads.

**Test.** `jobs_and_uploads_expire_though_no_leader_lasts_five_minutes` in `crates/controller`.

**Cost.** Six more small commits in each term, and one every five minutes. No format changed.
