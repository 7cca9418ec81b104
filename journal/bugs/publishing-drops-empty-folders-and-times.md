# Publishing left out empty folders and times

**How it showed.** In a shared folder, a job's empty folders were missing, and its files had times in the order of their uploads.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Only bytes and modes were sent to the node that writes.

**Fix.** A file gets its time before it gets its name. Empty folders follow the files, by the same rules for names, and give way to any file.

**Test.** `tests/cases/connectors/publishing-drops-empty-folders-and-times.py`.

**Cost.** A new request on the wire. S3 keeps neither. Links are still left out, with a notice (`publishing-drops-links.py`): a link can carry no attribute that names its task, and a new leader does not know what name its target got. That was not tried.
