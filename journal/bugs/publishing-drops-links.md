# Publishing left out links

**How it showed.** A job published `model-7` and a link `best` to it. It succeeded, with a notice, and `best` was not there.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Only files and empty folders were published.

**Fix.** The leader follows each link among its thread's results, and publishes a copy of the file that it reaches. That works in S3 too, and a copy bears its task's mark like any file.

**Test.** `tests/cases/connectors/publishing-drops-links.py`.

**Cost.** The file is sent and stored once for each link.

**What is left.** Links to folders and inputs are still left out (`publishing-drops-links-to-folders.py`). Real links were not built: a later job could write through one, past the rules for names in the user's own folders.
