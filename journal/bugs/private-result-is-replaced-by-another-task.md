# A private result was replaced by a node with another uid

**How it showed.** Tasks that wrote `result` with mode 0600 replaced each other's.

**Found by.** An independent tester of the connectors.

**Cause.** Reading an extended attribute takes the right to read the file, and `EACCES` counted as no mark.

**Fix.** A file that not all may read also gets a mark in `.tidewater-marks`. A name that no node may look at counts as another task's.

**Test.** `tests/cases/connectors/private-result-is-replaced-by-another-task.py`.

**Cost.** One more small file for each private file of a task.
