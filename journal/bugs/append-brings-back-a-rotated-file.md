# An append brought back a rotated file

**How it showed.** A table that was moved away came back with its old lines, with status 0.

**Found by.** An independent test.

**Cause.** If the name was free, the job's whole copy was put there, whatever it began from.

**Fix.** If that has old bytes, it becomes `NAME.job-ID`, with a notice and status 125, as for a file that was emptied.

**Test.** `tests/cases/changes/append-brings-back-a-rotated-file.py`.

**Cost.** None.

**Options.** Writing only the job's part would give a table with no header, and would add it again after each rotation.

**What the fix broke.** An independent test found that a fetched file which was then removed never came back (`second-fetch-does-not-bring-back-an-appended-file.py`). The copy now takes the name if the path is noted as done, or with `--overwrite`.
