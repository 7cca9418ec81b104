# Nodes with other uids could not publish in a new folder

**How it showed.** Most of an array's tasks ended with 125.

**Found by.** An independent tester of the connectors.

**Cause.** Only the node that made `parts` could write there, and the umask kept it out of the others' folders of unfinished files.

**Fix.** Those get their mode whatever the umask. A file is marked by the node that makes it, and up to 32 nodes are asked before a refusal counts. Widening the new folder's mode was rejected, since that is the job's.

**Test.** `tests/cases/connectors/other-uids-cannot-publish-in-a-new-folder.py`.

**Cost.** While the node that owns such a folder is down, publishing in it is refused.
