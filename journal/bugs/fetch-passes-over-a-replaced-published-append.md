# A fetch passed over a published append that had been replaced

**How it showed.** A job published its append in its own folder, and its user then put a longer file there. `fetch` delivered nothing, and exited with 0.

**Found by.** An independent test.

**Cause.** Any file that was long enough was taken to hold the append.

**Fix.** The file must begin with the job's bytes. Otherwise the job's whole copy is saved beside it, with status 125. Nothing is appended, since an edited file may have the row elsewhere.

**Cost.** Such a fetch downloads the file to compare it.

**Test.** `stores/fetch-passes-over-a-replaced-published-append.py`.
