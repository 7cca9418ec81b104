# A crash of sender and receiver lost unsaved files

**How it showed.** The disks refused a cancelled job's checkpoints, and both its nodes restarted during the delivery. `fetch` said that the file was lost.

**Found by.** Its authors, who listed it as a known issue.

**Cause.** Only a thread with such files replayed after the stop, and only as far as they went. Its sender did not make the message again.

**Fix.** While one thread relies on a replay, any other that is lost replays to the end of its log (`Stop::AfterMail`). It gets no new answer and does not exit, so it contradicts nothing that its stop let out. Those that rely on replays deliver once all have their files.

**Test.** In `tests/cases/promises`: `crash-of-both-ranks-loses-unsaved-files.py`, and `replay-stops-short-of-its-mail.py`, where the sender has files too.

**Cost.** An entry has a new field. Threads with no files are restored, where they were written off.

**What is left.** A replay gives up after waiting 20 s for one message (`promises/slow-senders-replay-is-given-up.py`), and no fix for that was tried. A child's exit is not sent again. A sender that has moved since its stop does not resend.
