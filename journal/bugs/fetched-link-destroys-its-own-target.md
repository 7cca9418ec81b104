# A fetched link replaced its own target

**How it showed.** A job linked `refs/ref.fa` into its folder, and `--output-dir refs --overwrite` turned the only copy into a dangling link.

**Found by.** An independent tester of the clients.

**Cause.** `--overwrite` treated a link as any file.

**Fix.** A link replaces only a link. If its name already leads to its target, nothing is done.

**Test.** `tests/cases/clients/fetched-link-destroys-its-own-target.py`.

**Cost.** A link that takes the place of an earlier run's file gets `NAME.job-ID`, even with `--overwrite`.
