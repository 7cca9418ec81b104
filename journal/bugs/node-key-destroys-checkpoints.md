# One node's key could read or destroy any checkpoint

**How it showed.** With the key of a node that had never joined, a test sealed a bystander's chain, was shown it, and had it dropped. It could as well have fetched it, saved over it, or sealed it at the last epoch.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A holder served any node of its cluster.

**Fix.** A holder lets at a chain only the node that began it, one that the directory names as the thread's owner, or one that such a node has released the thread to (`node::access`). That covers seals, appends, saves, fetches and dismissals.
It remembers those nodes, so it asks only after a restore or a lost notice. A first version asked after each move too, which put a round trip before every moved thread's next send.
A refusal is one that an owner tries again, and is never taken for a lost copy. The leader answers with names, since a holder that has just restarted has no session.

**What is left, and why.** A stolen key can still pose as its own node. It then has the threads and copies that it is given, and those that it has run until their next owner writes. It can forge mail, and it can spoil a node as a
*future* holder of a thread by writing there first. Closing those would take revocable certificates, and tenants' bytes that nodes cannot read, though nodes run them.

**Test.** `a_nodes_key_can_neither_read_nor_destroy_a_checkpoint_that_is_not_its_own`, which tries each of those requests.

**Cost.** A restore on another node waits for one round trip from the holders to the leader, and a move sends each holder a notice. A holder that cannot reach the leader serves only the owners that it knows, so a restore that needs it waits until it can.
The protocol with controllers has a new question, and that between nodes a new notice.
