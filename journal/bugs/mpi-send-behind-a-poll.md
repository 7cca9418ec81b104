# A send that counted on buffering hung behind a rank that polled

**How it showed.** Rank 0 sent 256 KiB to rank 1, which first waited for rank 2, which polled for rank 0. The job was shown as running for ever.

**Found by.** A developer, who left it open in [an earlier fix](mpi-sends-that-need-buffering.md).

**Cause.** A wait for one named rank hears nobody else, and a job with a poller never stands still.

**Fix.** A rank that polls in vain tells those that wait for it, once a second. A wait that hears this twice reads all its frames, takes in held-up messages by a poller's rule, and tells its own waiters.

**What was not built.** A timeout on named receives would have each of them logged. A sender that sent regardless would fill the quota of a right program that collects in order.

**Test.** `tests/cases/mpi/unsafe-send-behind-a-poll.py`.

**Cost.** A right program may take up to 64 MiB more for each rank that waits for over three seconds behind a poller. Two frames a second pass between the two.
