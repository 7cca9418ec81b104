# A later job destroyed an edit that kept a file's time

**How it showed.** An edit of a fetched result that kept its size and time, or a `chmod`, was undone by fetching the next job of the chain, with status 0.

**Found by.** An independent test.

**Cause.** A job knows an unfetched job's file only by its size and time, and no fetch noted more.

**Fix.** A fetch notes the `ctime` of each file that it leaves. A later job's change begins from no version if the file has another.

**Test.** `tests/cases/changes/later-job-destroys-an-edit-that-kept-its-time.py`.

**Cost.** A `stat` and a record for each fetched file. A file with several names is still known by size and time alone, since a change to any name moves the `ctime` of all.

**Options.** Comparing bytes needs the earlier job's file again, which may be large or removed. Comparing modes fails on disks that keep none.

**What the fix broke.** An independent test found that a link which a fetch made for a sibling passed for an edit (`link-by-a-fetch-passes-for-an-edit.py`). The check now asks `relinks` whether such links are all that moved the `ctime`. That was taken for the whole cause, but helps only if the linking job saw the fetched file. If it linked the unfetched one, its fetch puts a new inode under both names and notes no link, so the case is expected to fail. Nothing is lost.
