# A fetch passed over a published append that had been replaced

**How it showed.** A job published its append in its own folder, and its user then put a longer file there. `fetch` delivered nothing, and exited with 0.

**Found by.** An independent test.

**Cause.** Any file that was long enough was taken to hold the append.

**What was tried** ([the patch](../compare-a-published-append.patch)). The file must begin with the job's bytes. Otherwise the job's whole copy is saved beside it, with status 125. Nothing is appended, since an edited file may have the row elsewhere.

**Its cost.** Such a fetch downloads the file to compare it.

**What failed.** An independent test sorted the file after the first fetch. A second one then added a stale copy, and with `--overwrite` undid the edit (`stores/second-fetch-undoes-edits-of-a-published-append.py`). The download also failed in a folder that the nodes' user had made (`stores/published-append-in-the-nodes-folder-fails-a-fetch.py`). Noting the path as done would not cover an edit between the publishing and the first fetch. It was undone, so the bug is open.

**Test.** `stores/fetch-passes-over-a-replaced-published-append.py`, which is expected to fail.
