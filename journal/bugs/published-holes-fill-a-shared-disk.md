# Published holes filled a shared disk

**How it showed.** An empty file of 600 MiB, which cost its tenant nothing, took that much of a shared folder.

**Found by.** An independent tester of tenants' limits.

**Cause.** Nodes wrote a hole's zeros.

**Fix.** They skip them, but for the last byte of each part.

**Test.** `tests/cases/tenants/published-holes-fill-a-shared-disk.py`.

**Cost.** A hole still takes one block for each part, of which a file has at most 10,000. S3 has no holes.
