# A job after another tenant's read stale files

**How it showed.** The administrator ran one job as one tenant, and a second `--after` it as another. The second read the file as it was before the first, with status 0.

**Found by.** An independent test.

**Cause.** The dependency was checked against the submitter, and what the job may see against its tenant, which dropped the first job in silence.

**Fix.** Both go by the submitter, who could have fetched those files and sent them. Failing the job was the other option, but it would break a job that only waits for another tenant's.

**Test.** `tests/cases/changes/job-after-another-tenants-reads-stale-files.py`.
