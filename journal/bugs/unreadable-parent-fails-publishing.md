# A parent that could not be listed failed a publishing

**How it showed.** Below a home folder of mode 0711, a finished job ended with 125.

**Found by.** An independent tester of the stores.

**Cause.** Every folder up to the store's root was opened and synced.

**Fix.** Only folders that have changed are synced.

**Test.** In `tests/cases`: `clients/unreadable-parent-fails-publishing.py`.

**Cost.** None.
