# A receive held up the other OS threads of its rank

**How it showed.** A job hung if the message depended on one of them.

**Found by.** Reading the documents for known differences from Linux.

**Cause.** A receive gave way only to other processes, and to fibres whose turns had been cut short.

**Fix.** It gives way to any fibre that is ready, and waits no longer than any sleeps. One that spins gets a turn, and then counts as waiting for mail, so that the thread can still block.

**Test.** `tests/cases/programs/receive-holds-up-a-pthread.py`.

**Cost.** Receives are logged while another OS thread sleeps or can run, as an idle OpenMP thread that spins can.
