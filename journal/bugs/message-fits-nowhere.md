# A message that fitted on no node had its receiver moved for ever

**How it showed.** A rank with a heap of 300 MiB was sent 110 MiB, on nodes that have 345. It was moved hundreds of times, and its job showed as running.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The shortfall made the planner move the thread, though no node would do. The patience after which the job fails belongs to the worker, so each
move began it again.

**Fix.** A thread that is blocked on a message tells its node how much room that needs (`Event::NoRoom`). If that and its own charge pass the largest node,
the job fails at once with the numbers. A receive with a timeout does not count, since the thread may go on to free memory.

**Test.** `tests/cases/mail/message-fits-nowhere.py`.

**Cost.** None. The protocol between a node and its workers has a new event.
