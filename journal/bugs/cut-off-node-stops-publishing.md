# A node that was cut off stopped publishing

**How it showed.** One node of three reached the controller and the store, but no other node. A large result's upload was aborted and begun again for as long as that lasted.

**Found by.** An independent test.

**Cause.** That node answered that it got no chunk, which was taken to mean that the replicas had moved. So the file began again, and one of its many parts always drew that node.

**Fix.** Such a node is asked last for a minute. In S3 the part goes to the next node, and the file begins again only if none can send it. In a shared folder the file begins again at once, on another node.

**Test.** `tests/cases/connectors/cut-off-node-stops-publishing.py`. A node that is known to be out of reach is asked last anyway, so `cut-among-nodes-stops-publishing.py` has a cut for which none can be blamed.

**Cost.** If the replicas really have moved, up to eight nodes are asked before the file begins again.

**What was rejected.** Going on to the next node in a shared folder too. Others may lack the first one's uid, and their refusals would fail the job.
