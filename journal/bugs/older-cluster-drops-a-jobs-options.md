# An older cluster ignored a job's options

**How it showed.** On 7a560f1, a job with `--array`, `--output` and `--after` ran once and at once, and published nothing, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** Controllers ignored unknown fields, and the client checked no version.

**Fix.** A submission with an unknown field is refused, and the client refuses a cluster whose `job_format` is lower than its own. `version` could not serve, since every release calls itself 0.1.0.

**Test.** `tests/cases/clients/older-cluster-drops-a-jobs-options.py`.

**Cost.** One more request for each `run`. A new command line starts no job on an old cluster.
