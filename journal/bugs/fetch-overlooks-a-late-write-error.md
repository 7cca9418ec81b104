# `fetch` succeeded with a file of zeros on a full network disk

**How it showed.** On a folder that reports a failed write only at `close` or `fsync`, `fetch --overwrite` exited 0 and replaced a good result with one that ended in 12 MiB of zeros.

**Found by.** Two independent testers, of files and of the clients.

**Cause.** The download dropped its file with no sync, so it never saw the error.

**Fix.** Each draft is synced before it is renamed, and so is an equal file that is already there. Every folder on the way to a file is synced at the end.

**Test.** `tests/cases/files/fetch-overlooks-a-late-write-error.py` and `tests/cases/clients/fetch-ignores-an-error-at-close.py`.

**Cost.** One sync for each file and folder. The time was not measured.
