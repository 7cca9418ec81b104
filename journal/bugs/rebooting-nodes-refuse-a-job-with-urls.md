# A queued job with URLs was refused while all nodes rebooted

**How it showed.** `run --queue` failed with "cannot read an input: no node is up", though a job with no URL waited.

**Found by.** An independent tester who checked a record of requests under faults.

**Cause.** The lack of nodes was reported as the store's fault.

**Fix.** It is the nodes' fault, so the job is admitted, and its inputs are listed later.

**Test.** `tests/cases/stores/rebooting-nodes-refuse-a-job-with-urls.py`.

**Cost.** Such a submission takes 9 s.
