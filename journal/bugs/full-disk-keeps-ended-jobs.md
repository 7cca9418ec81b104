# A full disk kept the checkpoints of jobs that had ended

**How it showed.** After dozens of jobs had ended on a full disk, the room of the next one's checkpoint never came back, even after a restart.

**Found by.** An independent test.

**Cause.** Each end takes a batch of the journal's reserve, which has 32. After that only a new journal could record an end, and it needed 2 MiB. Slots were freed only once their end was recorded.

**Fix.** When room is wanted and the journal cannot be written, forgotten chains are freed unrecorded (`Ledger::release_forgotten`). A crash then brings back a chain whose pages fail their checksums,
so it is corrupt, which is the answer that a forgotten thread gives anyway. No journal can name those slots twice, since any later one has the end. What a save or a merge has replaced is still kept until that is recorded.

**Options.** Recording only the ends of jobs that hold something would pass the case, but not forty jobs with small checkpoints. A larger reserve only raises the count.

**Tests.** `tests/cases/moves/full-disk-keeps-ended-jobs.py`, and `what_is_forgotten_gives_way_though_the_journal_has_no_room_to_say_so`.

**Cost.** After a crash in that moment, the node may log that an ended job's checkpoint is corrupt.
