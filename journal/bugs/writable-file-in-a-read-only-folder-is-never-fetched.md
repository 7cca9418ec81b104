# A writable file in a read-only folder was never fetched

**How it showed.** An ordinary user's job wrote in such a file, as a native run may. Every fetch failed with 125.

**Found by.** An independent test.

**Cause.** A fetch makes the new file beside the old one. It opens a read-only folder for that only if the job delivered a change to the folder, and writing in a file makes none.

**Fix.** A thread that copies a file up also adopts its read-only folder, and so delivers that with its mode.

**Options.** The fetch could open any such folder by itself, but one that was killed meanwhile would leave no record of the mode. Writing in place would leave half a file.

**Cost.** The folder is writable to its owner during the fetch. The fix does not cover a read-only working folder, or one whose parent the user cannot write.

**Test.** `changes/writable-file-in-a-read-only-folder-is-never-fetched.py`.
