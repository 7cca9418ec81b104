# A cache filled its disk with halves of ranges

**How it showed.** Sixteen fetches began with room for seven, and none ever finished.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The bound held only for ranges that could be evicted, and a failed fetch kept its blocks.

**Fix.** A fetch waits for a slot, and gives its blocks back if it fails.

**Test.** `tests/cases/clients/cache-fills-a-disk-with-halves.py`.

**Cost.** With little room, fewer ranges are fetched at once.
