# Two read errors condemned a sound checkpoint

**How it showed.** With reads failing on both holders for a moment, a resumed job failed with "both copies are lost or corrupt".

**Found by.** Reading.

**Cause.** The heap tried a read twice, at once, and then called the copy corrupt. That is recorded in the journal, and frees its pages.

**Fix.** Such a read is `Refusal::Unreadable`. The store keeps the copy, remembers the slots, and reads them again at each seal, save and scrub. While that fails, the copy is reported for repair, takes no delta, and is passed over by a restore, but never counts towards calling the thread lost. A repair gives it up only once the new pages are synced, or have found no room.

**What it broke at first.** It was kept until the new pages were synced. An independent test showed that a disk with room for it only once was then never mended (`moves/bad-sector-on-a-tight-disk-is-never-mended.py`). Giving it up as the repair began was tried next, and another test then lost the job in 5 runs of 5, by losing the source meanwhile (`state/repair-gives-up-the-last-sound-copy.py`). That risk is now left only on such a tight disk.

**Test.** `tests/cases/state/read-errors-condemn-a-checkpoint.py`, and `an_unreadable_copy_is_waited_for_only_if_there_is_no_other`.

**Cost.** A job whose only copy stays unreadable now waits until it is cancelled, and only the node's log says why. The wire has one more refusal. Nothing stored has changed.

**Options.** A plain `Refusal::Disk` was the first idea, and reading showed three hangs on a sector that stays bad: no scrub would have the copy replaced, a restore would choose it again and again, and as a silent holder it would hold up a restore from one that had restarted. Checking the whole copy at each seal could outlast the seal's timeout.
