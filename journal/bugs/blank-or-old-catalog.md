# A blank, foreign or old catalog erased checkpoints and output

**How it showed.** An independent audit started a controller on an empty folder, as when its disk is mounted late. The nodes joined it and erased both copies of every
checkpoint. The same happened when one head of three was started without `--etcd`, and when a single controller was given `--etcd`. A catalog file of no bytes was taken for a new
cluster, whose leader deleted all stored output half an hour later. A catalog that was a few seconds old left its jobs running for ever, with no reason given. Controllers
that shared etcd but lacked `--peers` failed every job at a failover.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A cluster had no identity, and "I do not know this job" was sent as "this job has ended". The flags alone chose the catalog and the list of controllers.

**Fix.**

- A catalog gets a random id when it is founded, and each controller's folder records it (`controller::identity`). A controller exits rather than lead from another catalog, and
  refuses another cluster's leader the use of its store. An empty folder takes the id of the first leader that uses it, so a replacement still catches up by itself.
- Every batch has a position, and the catalog keeps the last of each term, with a random nonce. A node sends the newest position that it has been shown. One test,
  whether the catalog includes that position, finds a blank catalog, a foreign one and an old one alike (`protocol::lineage`). Such a leader answers none of the node's questions.
- Nodes must still join a cluster that was founded anew after every head was lost. So a node may leave for a stranger, if no other leader answers and the stranger's controllers are a majority of those that
  the node lists, or its cluster is one that the node knows. It first sets aside the jobs that it holds, and never asks about them until a catalog includes their position again.
- An old catalog fails the running jobs that a node has set aside, and says why. Their checkpoints stay, so they go on if the right disk comes back.
- A controller refuses `--etcd` beside an embedded catalog, and with fewer controllers in `--peers` than etcd has members.

**Tests.** In `tests/cases`: `control/blank-catalog-erases-checkpoints.py`, `control/blank-catalog-deletes-output.py`, `control/blank-etcd-deletes-output.py`, `control/lone-head-erases-checkpoints.py`,
`control/old-catalog-hangs.py`, `promises/one-head-becomes-three.py` and `promises/heads-without-peers.py`. The rules have unit tests in `protocol::lineage`.

**Cost.** The wire format and the catalog's format changed. Each commit has one more record of about 25 bytes. Controllers and nodes have a file `cluster`, which a node
rewrites at most every five seconds. Checkpoints of a catalog that never returns stay on a node's disk until its folder is emptied.

**Newer output.** An old catalog is not a stranger to a controller's folder, so after half an hour it deleted the output that was newer than itself. A controller now keeps output that it found on its disk,
and that nobody has asked for since, for two weeks of running. The cost is that true garbage from before a restart stays as long. The test is `output_that_an_old_catalog_has_never_named_is_not_garbage`.

A node that restarts remembers a position up to five seconds old, so [a catalog that goes back in the same power cut](old-catalog-in-a-power-cut.md) needed a fix of its own.
