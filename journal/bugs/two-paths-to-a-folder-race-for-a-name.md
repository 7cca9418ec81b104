# Two arrays that reached one folder by two paths lost results

**How it showed.** They published at once in `run7/` and in its link `current/`. Both succeeded, and about 100 of 800 files were gone.

**Found by.** An independent tester of the clients.

**Cause.** Claims and open uploads are compared by URL, and one file had two.

**Fix.** A node resolves the links among a file's folders first, and the claim and the upload use that URL. A claim on the base name alone was rejected: a folder that hangs would hold up all others. So was a rename that replaces nothing, which NFS lacks, and which comes after the mark has been written.

**Test.** `tests/cases/clients/two-paths-to-a-folder-race-for-a-name.py`.

**Cost.** One more call to a node for each file in a shared folder, and a new request on the wire.
