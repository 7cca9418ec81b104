# A folder that could not be synced was published in for ever

**How it showed.** The job never ended.

**Found by.** An independent tester of the connectors, as a lead.

**Cause.** `fsync` of the folder gave `EINVAL` after the rename, so the next node found no upload, and the file began again.

**Fix.** That answer means that there is nothing to sync.

**Test.** `tests/cases/connectors/folder-that-cannot-be-synced-stops-publishing.py`.

**Cost.** None.
