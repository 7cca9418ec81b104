# Two arrays that reached one folder by two mounts lost results

**How it showed.** Both succeeded, and 126 of 800 files were gone.

**Found by.** Its authors, who looked for the like of [two paths by a link](two-paths-to-a-folder-race-for-a-name.md).

**Cause.** Claims are compared by URL, and resolving links leaves a file one for each mount.

**Fix.** A task also claims the file's path within its file system, which the node takes from its table of mounts. The URL cannot be changed to the other mount's, since a rename crosses no mounts.

**Test.** `tests/cases/connectors/two-mounts-of-a-folder-race-for-a-name.py`.

**Cost.** The table is read for each file. Open uploads still go by URL, so a request that outlives its leader is not waited for across mounts. Different machines agree only on a source of the form `SERVER:/EXPORT`.
