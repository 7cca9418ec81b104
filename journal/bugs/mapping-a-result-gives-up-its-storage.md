# A result lost the storage that was kept for it

**How it showed.** A thread mapped a large result, or wrote a large scratch file beside a small one. Another job then filled the limit, and the result could not be delivered.

**Found by.** An independent tester of the fixes to the limit.

**Cause.** A mapping drops the file's chunks, and nothing was reserved in their place. A scratch file's chunks told the leader that nothing was left to deliver.

**Fix.** The thread reserves the room of its chunks before it drops them. With no large result, its chunks repeat what it has reserved.

**Test.** `mapping-a-result-gives-up-its-storage.py` and `scratch-file-wipes-a-results-reserve.py` in `tests/cases/files`.

**Cost.** Under a limit, such a mapping waits for the leader. A request for room has a new field.
