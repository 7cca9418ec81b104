# An input folder that a job removes keeps its files

**How it showed.** After `rm -rf parts; mkdir parts`, the next Snakemake rule read an old part. A fetched link to such a folder showed the old files too.

**Found by.** An independent tester of the fixes to the clients.

**Cause.** A job may remove an input folder, but nothing tells the client, which never removes a user's file.

**Fix.** This bug is open. Refusing to remove a folder that came with files was built, and ended the rule's wrong answer. But it failed `rule-cannot-remove-its-output-folder.py`, which is plainer use, so it was dropped. A fix needs removals to be delivered.

**Test.** `tests/cases/clients/rule-cannot-clear-its-old-parts.py`, `tests/cases/clients/link-shows-inputs-that-the-job-removed.py`, which is expected to fail.

**Cost.** None.
