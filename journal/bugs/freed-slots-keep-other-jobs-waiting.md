# An ended job's checkpoint kept another job's input off the disk

**How it showed.** An input that fitted beside a resting job's checkpoints was refused without end, once a third job had taken a checkpoint and ended.

**Found by.** An independent test.

**Cause.** The heap keeps free slots, up to half of those in use, for later saves. They went back to the file system when a checkpoint found the disk full, but not for an input or a large file.

**Fix.** `reclaim::run_for_others` trims the heap too.

**Tests.** `tests/cases/moves/freed-slots-keep-other-jobs-waiting.py`, and `free_slots_give_way_to_other_files` in `crates/storage/tests/chains/full_disk.rs`.

**What failed.** With fixed sizes the case once passed without the fix: fewer checkpoints were kept than it assumed, so the heap trimmed itself. It now takes its sizes from what the disks hold.

**Cost.** None until a file does not fit. Then there is one call to punch each gap.
