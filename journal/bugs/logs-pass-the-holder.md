# A holder passed its declared memory with other threads' logs

**How it showed.** A node that declared 256 MiB held ten logs of 29 MiB for another node's threads, and several times that while it renewed its journal.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each thread bounded its own log, at 4 MiB or more, and a worker that had been taken over at 160 MiB. Nothing bounded their sum on a holder, which keeps them in memory.

**Fix.** A holder has a budget for logs, a 64th of its memory and at least 8 MiB (`node::log_room`). While they pass it, it asks the owners of those that are longer than an equal share for
checkpoints, which make a log needless. At four times the budget it also refuses to add to a log that is past its share of that. The owner then confirms the log with a checkpoint instead, as it does when a
holder has restarted. A rank that recovers with its whole job may always have 17 MiB, because a cut is committed only with the log that was written meanwhile.

A restore reads only logs that holders had room for, so this bounds those too, unless the restoring node is far smaller than the holders.

**Tests.** `tests/cases/mail/logs-pass-the-holder.py`, and a unit test of the refusal. `mail/long-logs-restore.py` now has large holders, so that its logs stay long.

**Since then.** Those 17 MiB added up, so [holders now move long logs to the disk](coupled-logs-pass-the-holder.md).

**Cost.** Threads that log much take more checkpoints, above all beside small nodes. The protocol between nodes has a new notice and a new refusal.
