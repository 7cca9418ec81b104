# A replay gave back the storage that was kept for a result

**How it showed.** A thread deleted a draft and wrote 30 MiB, and its node crashed. Another job then took that room, and the result was cut short.

**Found by.** An independent tester of the reservations.

**Cause.** The replay returned the draft's room again, but took its later reservations from the log.

**Fix.** A thread returns no room while its log has answers left.

**Test.** `tests/cases/files/replay-returns-a-results-reserve.py`.

**Cost.** If the crash also lost the first return, that room is kept until the thread next asks, or ends.
