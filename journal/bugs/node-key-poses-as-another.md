# One node's key could speak as any node

**How it showed.** A node that was started with node0's key joined as node1, and became both holders of a checkpoint. The same key could send `Leave` for
another node, whose threads were then restored while they still ran, which breaks P1. It could also renew a dead node's lease, change its
entries, write its threads' output, answer at its address as a holder, and release a thread that its owner had not yet frozen.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only the role in a certificate was checked. Names and seats were taken from the messages.

**Fix.** The transport passes up the certificate's name with its role, and every claim to be a certain node is compared with it.

| path | check |
|---|---|
| a dial to `name@host:port` | The certificate must be a node's, with that name. |
| `Join`, `FindBlob` | The name in the request is the certificate's. |
| `Heartbeat`, `Sync`, `Leave` | The seat belongs to the node of that name. |
| output | The node owns the thread at that epoch, or is the destination of its move. |
| by way of a steward | The steward adds the name to all that it passes on, and the leader checks it. The steward checks it too before it renews a lease alone. |
| a leader's count of who reaches whom | It counts names, so one node cannot depose it by posing as many. |
| an offer of a thread | The source is who it says. At the release it must also be the owner in the directory. |
| direct links, and notices that name their sender | The sender is who it says. |

[A later fix](node-key-destroys-checkpoints.md) has holders check who asks, too.

**Tests.** `a_nodes_key_can_neither_join_nor_leave_nor_speak_as_another` in the controller, `a_lease_is_not_renewed_for_another_nodes_certificate` in its steward,
`only_a_nodes_own_key_can_answer_under_its_name` in the transport, and `tests/cases/security/node-key-poses-as-another.py`. Those on offers, releases and notices are tried in `hostile/peers.rs`.

**Cost.** The wire protocol between controllers changed. A node's name now defaults to the one in its certificate and not to its host's, and any other `--name` is refused at the start.
Certificates need not be issued again. A move from a node that the destination has not yet heard of waits for one heartbeat.
