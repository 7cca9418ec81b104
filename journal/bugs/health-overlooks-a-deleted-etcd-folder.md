# An etcd member went on voting after its folder was deleted

**How it showed.** `health` was content, another head was replaced, and after the first member's restart the catalog never came back.

**Found by.** An independent tester of the operator's tools.

**Cause.** etcd went on with its open files, and nothing looked at the folder.

**Fix.** The supervisor looks ten times a second, and stops etcd if its log or database is gone. The member then joins with an empty disk.

**Test.** `tests/cases/operator/health-overlooks-a-deleted-etcd-folder.py`.

**Cost.** None.
