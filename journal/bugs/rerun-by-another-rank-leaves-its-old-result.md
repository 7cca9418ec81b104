# A rerun left its old result if another rank wrote the new one

**How it showed.** `result.task-1.thread-1` stayed beside the new `result.task-1`, so a later job counted the task twice.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** The suffix named the rank even where no other rank had such a file.

**Fix.** A task's first file of a name gets only `.task-INDEX`, as the documents always said. Arrays of 8d25f939 keep their names, and a rerun looks for those too. Searching for the old name was rejected, since it takes a listing, or a look for each rank, for every file.

**Test.** `tests/cases/connectors/rerun-by-another-rank-leaves-its-old-result.py`.

**Cost.** One more look for each file of a rank above 0. `fetch` still names the rank. What 8d25f939 published is found only if the same rank writes it.
