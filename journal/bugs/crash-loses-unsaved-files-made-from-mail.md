# A crash lost unsaved files that were made from mail

**How it showed.** The disks refused a cancelled job's checkpoint, and the node with its file restarted during the delivery. The replay needed a message, and `fetch` said that the file was lost.

**Found by.** The author of [the replay](crash-loses-files-that-fit-in-no-checkpoint.md).

**Cause.** The sender still had the message, but a stopped thread answered nobody.

**Fix.** After a recovery, a stopped thread resends what had left it before the stop, and acknowledges what it gets. It releases nothing new.

**Test.** `tests/cases/promises/crash-loses-unsaved-files-made-from-mail.py`.

**Cost.** A replay whose mail never comes holds up the job's end for 20 s, where it was given up at once.

**What is left.** A sender that has moved since its stop does not resend. [One that crashes too](crash-of-both-ranks-loses-unsaved-files.md) was dealt with later.
