# A node that lacked an inner mount shortened a listing

**How it showed.** Up to 14 of 20 jobs succeeded on half of their inputs.

**Found by.** An independent tester of the stores.

**Cause.** One random node's listing was believed.

**Fix.** The leader groups up to 16 nodes by their tables of mounts, has each group list, and takes the fullest view. It waits for a group that might see more. Asking several nodes to list and taking those that answer was rejected: when the server is away, just the unmounted nodes answer.

**Test.** In `tests/cases`: `clients/unmounted-subfolder-shortens-a-listing.py`, `clients/most-nodes-lack-the-mount.py`.

**Cost.** One more round trip, and 2 s while a node is paused. A mount that all those nodes lack still goes unnoticed.
