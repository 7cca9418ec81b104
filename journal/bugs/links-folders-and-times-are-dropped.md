# Links, empty folders and times were not delivered

**How it showed.** A job's `latest` link and its empty folder never arrived, so a Snakemake rule with such an output failed. Files were dated in the order of their names, so an index could seem older than its data.

**Found by.** It was a documented limit of 8d25f939. Snakemake's own tests showed what it cost.

**Cause.** A thread's output had records only for files' bytes and modes.

**Fix.** There are three more kinds of record. The listing has links and folders only if they are asked for, so earlier clients go on working. `fetch` makes links last, and still follows none. If a target had to be renamed, its link is changed to match, since it would otherwise lead to the user's older file or another rank's.

**Test.** `tests/cases/files/links-folders-and-times-are-dropped.py`.

**Cost.** Each file takes one more record. Times are by the cluster's clock. A fetched link could lead anywhere, which [bred more bugs](fetched-link-sends-a-private-file.md). Publishing still leaves out all three, with a notice for links, and folders' times are not kept.
