# A job grew beyond the cluster while some of it was on disk

**How it showed.** The test in `quota.rs` of a job beyond what the cluster can hold failed now and then.

**Found by.** CI. The cause is from reading.

**Cause.** The ledger asked whether a job fits alone only when the cluster was full. Once the job's idle ranks had been suspended it was not, and the job grew on.

**Fix.** A job's room is at most what the cluster could hold of it alone.

**Test.** `a_job_cannot_outgrow_the_cluster_while_some_of_it_is_on_disk`.

**Cost.** None.
