# A node's certificate passed as a controller's

**How it showed.** A process with a node's key listened at the address of a controller that was down. The leader counted its word as the second copy of a job's output, which was then lost with one disk.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only the side that accepted a connection looked at the other's role.

**Fix.** Whoever dials an address without a node's name now insists on a controller's certificate, before it sends anything. That covers nodes, stewards, the controllers' stores and the supervisors of etcd.

**Test.** `tests/cases/security/node-key-answers-as-controller.py`, and `a_nodes_key_cannot_answer_at_a_controllers_address` in `crates/transport`. The transport's other tests dial by address alone, so their peers now have controllers' certificates.

**Cost.** None.
