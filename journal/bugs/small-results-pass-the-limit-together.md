# Small results passed the limit together

**How it showed.** Four ranks each wrote 7 MB under a limit of 20 MiB. No write was refused, and the job failed as it delivered.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Each thread was told all that was free, and nothing was reserved.

**Fix.** The leader keeps room for a thread that asks (`reserved_storage.rs`), and counts it against the tenant's other threads and chunks. A thread asks from 1/256 of the room on, and returns the room of what it deletes. A delivery uses its reservation up.

**Test.** `tests/cases/files/small-results-pass-the-limit-together.py`.

**Cost.** Under a limit, a thread calls the leader each time its results grow by a sixteenth, and more often near the limit. It waits while there is no leader. A program that does nothing but replace a 1 MiB result, under 100 MiB, ran about seven times slower. So a job that has shrunk its results eight times keeps up to 1/32 of the room, which others may then be refused. Larger results still call the leader with each save. Scratch files in the job's folder count against other threads while they last.

**What is left.** Neither printed output, uploads nor results below the threshold heed reservations (`files/printing-takes-a-results-reserve.py`). No fix for that was tried.
