# A fetch repeated a published append

**How it showed.** Two jobs published in their own working folder, and each added a row. The advised `fetch` added both again.

**Found by.** An independent test.

**Cause.** Publishing writes no ledger, and the file's bytes cannot tell a job's row from an equal one of another's.

**Fix.** `run` notes that a job publishes in its own folder. Once that has succeeded, a fetch there leaves out its appends.

**Test.** `stores/fetch-repeats-a-published-append.py`.

**Cost.** It covers jobs of one rank that are no array, fetched by the user who submitted them, if the URL spells the folder's real path.

**What it broke.** Any file that is long enough is taken to hold the append (`stores/fetch-passes-over-a-replaced-published-append.py`, marked). The fix is kept, since doubled rows take only plain use.
