# A writable file in a read-only folder was never fetched

**How it showed.** An ordinary user's job wrote in such a file, as a native run may. Every fetch failed with 125.

**Found by.** An independent test.

**Cause.** A fetch makes the new file beside the old one. It opens a read-only folder for that only if the job delivered a change to the folder, and writing in a file makes none.

**What was tried** ([the patch](../deliver-a-read-only-folder.patch)). A thread that copies a file up also adopts its read-only folder, and so delivers that with its mode.

**Options.** The fetch could open any such folder by itself, but one that was killed meanwhile would leave no record of the mode. Writing in place would leave half a file.

**Its cost.** The folder is writable to its owner during the fetch. The fix does not cover a read-only working folder, or one whose parent the user cannot write.

**What failed.** An independent test made the folder writable after the submission. The fetch took that for the work of one that had been killed, closed the folder, and then could not bring a later job's files (`changes/fetch-closes-a-folder-that-was-made-writable.py`). To tell the two apart, a fetch must record each folder before it opens it. It was undone, so the bug is open.

**Test.** `changes/writable-file-in-a-read-only-folder-is-never-fetched.py`, which is expected to fail.
