# A restore that waited used up a full disk's journal, and then never ended

**How it showed.** Both holders restarted, and the one with a full disk was back 20 s before the other. With all nodes up, 128 threads were "being restored" until somebody freed that disk.

**Found by.** An independent test.

**Cause.** A waiting restore seals its holders four times a second, and each repeat was journalled. Once the reserve was gone every seal was refused, which counts as silence.

**Fix.** A seal that would alter nothing is not journalled, and needs no room. It still waits until the first is durable, and a broken journal is still renewed first.

**Options.** Slower retries would only put it off. Remembering answers in the asker would miss a holder's restart.

**Tests.** `tests/cases/moves/waiting-restore-uses-up-a-full-disks-journal.py`, and `repeated_seals_do_not_use_up_the_journal` in `crates/storage/tests/chains/full_disk.rs`.

**Wrong guess.** The case at first waited for the journal to fall still. It does not, since the catalog's position is noted about once a second. That is harmless, as it cannot use the reserve.

**Cost.** None. The format is the same.

**Limits.** First seals still take room. If appends have left only the reserve, that is 16 syncs of them, which may be as few as 256 threads.
