# A cancel lost a rank's files, though an empty node had room for it

**How it showed.** A node died, and its job was cancelled. The lost rank was not replayed, so its file had none of its 20 lines, and `fetch` failed.

**Found by.** An independent tester.

**Cause.** A job that is ending stops waiting for replays if its lost threads have no room, since its other threads may have that room. It did so as soon as one node handed a thread back, but that is the usual way to learn a thread's size.

**Fix.** It does so only if a thread finds no room 20 s after one first did (`note_no_room` in `controller/src/state/stopping.rs`).

**Test.** `tests/cases/promises/cancel-loses-files-beside-an-empty-node.py`.

**Cost.** A job that really has no room ends 20 s later.
