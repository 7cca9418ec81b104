# A crash lost files that fitted in no checkpoint

**How it showed.** The disks refused a cancelled job's checkpoint, so its file left from memory. The node restarted meanwhile, and `fetch` had none of 64 MiB.

**Found by.** Its authors, by reading. It was later shown on real processes.

**Cause.** A thread that had been told to stop never replayed, though its log could make the file again.

**Fix.** Such a thread is marked `Replayable` at the stop, unless the stop lets out lines that are in no log. A restored copy replays up to its last change that was shown, and stops itself there.

**Test.** `tests/cases/promises/crash-loses-files-that-fit-in-no-checkpoint.py`. `files_that_were_never_saved_are_not_whole_after_a_crash` now has its thread show such lines.

**Cost.** The job's end waits for that replay, until a second `cancel`. One stored enum has a new variant.

**What is left.** A replay that [needs mail](crash-loses-unsaved-files-made-from-mail.md) can still fail. A job that recovers as a whole does not try.
