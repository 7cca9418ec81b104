# A head took a running member's place in etcd

**How it showed.** A replacement with `--index 0` left in removed the first head's member, and the cluster stopped. A head that returned after its name had passed to a successor removed that one, which removed it in turn, without end.

**Found by.** Two independent tests.

**Cause.** A supervisor took whichever member had the URL in its flags for its former self. It also took that address's report for its own when it chose to resume or rebuild.

**Fix.** Each supervisor draws a number as it starts. Before any start of etcd it asks every supervisor whom that one finds at its member's address. It goes on only if it finds itself, another confirms that, and none finds anyone else.

**Options.** Asking the former member whether it serves would add 2 s to every restart, and misses one that is paused or restarting. The certificate's names do not tell a head from its successor.
Asking only its own address fails on a machine that resolves its own name to itself. A first version let its own view stand if no other supervisor answered in 3 s, which made safety depend on a timer.

**Test.** `tests/cases/upkeep/wrong-index-throws-out-a-sound-member.py` and `replaced-head-of-the-same-name-evicts-its-successor.py`.

**Cost.** Two new questions between supervisors. One round of them before each start, which takes up to 3 s while a supervisor is silent. A member cannot start while no other supervisor can dial it.

**What it broke at first.** An independent test showed that a successor was kept out while the old machine's supervisor ran on, and also once a name had briefly led to the wrong head. The question went over a pooled connection, which the asking kept alive, so the name was never looked up again. It now is, each time (`upkeep/head-with-a-dead-disk-keeps-its-successor-out.py`, `upkeep/corrected-name-still-keeps-a-head-out.py`).
