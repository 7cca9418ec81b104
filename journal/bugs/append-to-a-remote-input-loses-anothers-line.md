# An append to a remote input lost another job's line

**How it showed.** Two jobs named a published table as an input, appended a line each, and published it. Both succeeded, and one line was gone.

**Found by.** An independent test.

**Cause.** A remote input has no base on its user's machine, so the worker called the append a rewrite, which publishing does not check. An empty remote input was missed for the same reason.

**Fix.** In a job that publishes it is an append. Publishing compares the bytes that it began with, and needs no base. Other jobs still deliver a written file, since their user has nothing to add it to.

**Test.** `stores/append-to-a-remote-input-loses-anothers-line.py`. A second folder keeps the old table, so the case needs no race.

**Cost.** A job that appends to an input from one folder and publishes it in another fails when it is run again, as it does with a local input.
