# Mirrors and withheld folders broke links

**How it showed.** A second run's link to a folder was merged into the first's, and `--overwrite` replaced a link that was right. A rule's links to withheld files were dropped, and links in a withheld folder passed for files. A rule's pattern matched a file of the profile's.

**Found by.** An independent tester of the client's fixes.

**Cause.** [A mirror](tasks-link-leads-to-another-tasks-file.md) was entered like any folder. [Withheld paths](rules-ship-folders-that-they-never-read.md) did not count as inputs, and were listed through their links. The lengths of appended files were kept in the job's folder.

**Fix.** A mirror bears its job's id, and is replaced whole or kept, as a link is. Withheld paths are targets for links, and keep their own. The job prints the lengths.

**Test.** `large-folders-links-pass-for-files.py`, `mirror-keeps-an-earlier-runs-links.py`, `overwrite-turns-a-right-link-into-a-part.py`, `rule-cannot-link-a-large-folder.py`, `rule-sees-the-profiles-lengths.py`, `rules-links-to-large-files-are-dropped.py`, `tool-cannot-clear-its-outdir.py` in `tests/cases/clients`.

**Cost.** None.
