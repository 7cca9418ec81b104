# Publishing left out empty folders and times

**How it showed.** In a shared folder, a job's empty folders were missing, and its files had times in the order of their uploads.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Only bytes and modes were sent to the node that writes.

**Fix.** A file gets its time before it gets its name. Empty folders follow the files, by the same rules for names, and give way to any file.

**Test.** `tests/cases/connectors/publishing-drops-empty-folders-and-times.py`.

**Cost.** A new request on the wire. S3 gets neither (`s3-gets-no-empty-folders-or-times.py`), and no fix for that was tried.
