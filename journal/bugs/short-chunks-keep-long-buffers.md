# Unread short chunks filled a node

**How it showed.** Workers that had been taken over asked for chunks of 64 KiB and read no answer. A node of 256 MiB grew to 530 MiB.

**Found by.** An independent tester of the guards between tenants.

**Cause.** A queued answer counted for its length, but kept the buffer of 1 MiB that it was read into.

**Fix.** A chunk of under half a buffer is copied out before it is queued, for a worker or for a peer.

**Test.** `tests/cases/tenants/unread-short-chunks-fill-a-node.py`.

**Cost.** One copy of each short chunk.
