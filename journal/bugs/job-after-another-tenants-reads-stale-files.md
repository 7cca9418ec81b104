# A job after another tenant's read stale files

**How it showed.** The administrator ran one job as one tenant, and a second `--after` it as another. The second read the file as it was before the first, with status 0.

**Found by.** An independent test.

**Cause.** The dependency was checked against the submitter, and what the job may see against its tenant, which dropped the first job in silence.

**What failed.** Letting the job see what its submitter could fetch. An independent test broke that three ways: a job that only waited read a result that nobody had named, the administrator's `run` applied another tenant's removals as its own, and the second tenant's next job read stale files after all. It was undone.

**Decision.** Files never pass between tenants. The manual says so, and `run` names the job whose changes will not be seen. Failing the job would break one that only waits for another tenant's, which 0.3.0 allows.

**Test.** `tests/cases/changes/job-after-another-tenants-reads-stale-files.py`.
