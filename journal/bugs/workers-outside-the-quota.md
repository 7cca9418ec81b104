# Workers' own memory was outside every quota

**How it showed.** A hundred sleeping jobs under a quota of 32 MiB filled two nodes, and another tenant's job never started. Six jobs under a quota of 16 MiB each read a sparse
read-only mapping, and their page tables took a node that declared 256 MiB to 681.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A node sets 10 MiB aside for each worker, but the ledger counted only threads. The warden allowed every worker 128 MiB more, however many there were and however full the node was.
And a read-only mapping of zeros is not charged, though reading it makes page tables.

**Fix.** There is one rule for each of the three.

- A job counts for all the workers that it could have: one for each thread, up to one for each node. A tenant's count may come to its quota of memory divided by 10 MiB, one for each node, and
  eight (`ledger::workers`). Past that, jobs and spawns are refused. The count is kept beside the quota and not in it, so that adding a node never makes an allocation fail.
- A tenant has the 128 MiB once on each node, and not once for each worker. If a node's workers hold a quarter more than it declares, the one with the most that it does not need is killed.
- A worker maps a vast read-only region afresh after each 2 ms that its thread has run, which frees the tables (`space::tables`). Charging for them in advance would have refused right
  programs that reserve terabytes and read little.

**Tests.** In `tests/cases/security`: `many-small-jobs.py`, `page-tables-pass-the-node.py` and `allowances-add-up.py`. The ledger has a unit test. Two cases that need very many jobs,
`process-ids-run-out.py` and `many-jobs-stall-the-leader.py`, now give their tenant the quota for them.

**Cost.** A tenant with a small quota can run fewer jobs at once, and fewer wide ones. A thread that keeps reading 64 MiB or more of read-only zeros takes their page faults again. No format changed.
