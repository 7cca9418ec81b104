# One false want of room for mail made every node look full

**How it showed.** A tenant with 16 MiB had its workers say that their mail needed a TiB. No other tenant's job could be placed, and no node drained.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The node reported the want as its own shortage of memory, capped only at its size. Likewise each of a tenant's threads could wait for the same
leased bytes, so that they were reported many times over.

**Fix.** Mail counts as short of the node's memory only if its tenant's quota has covered what the node did have free. And all that a tenant's
running threads and mail want on a node counts for no more than its quota (`node/src/memory/shortage.rs`).

**Tests.** `tests/cases/security/false-want-fills-the-cluster.py`, and `a_false_want_of_room_for_mail_does_not_make_a_node_look_full`.

**Cost.** None. On a node that is full already, a liar can still claim to be waiting for as much as its quota.
