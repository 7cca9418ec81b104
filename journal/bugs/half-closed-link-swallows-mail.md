# A link that was closed at one end swallowed a job's mail

**How it showed.** After a cut of two seconds, an MPI job never ended. Every node was up, and its ranks were still being checkpointed.

**Found by.** One run of `audit/blows_among_collectives`, on an idle machine.

**Cause.** Two workers on one machine pass mail through rings in memory, and the end of their link is the end of its socket. The cut reset the socket at one end, and that reset never reached the other. A worker writes on the socket only when its peer has asked for a bell, and this peer had been polling, so it had not. The sender went on writing its mail, and every repeat of it, into a ring that nobody read. The repeats also kept the link from being closed as idle.

**Fix.** A link's socket has TCP keepalive, so either end learns within about two seconds that the other is gone. Mail then goes through the nodes until they have made a new link.

**Test.** `tests/cases/mail/half-closed-link-swallows-mail.py` stops the receiver until its request for a bell is used up, and then drops its reset.

**Cost.** A probe and its answer each second on a quiet link.

**What failed.** 67 runs of the audit's case on crowded cores, 51 of them with cuts alone, never showed it. Probably a worker there nearly always sleeps, and so wants a bell. It was found by reading, since the logs had resets that came only after the cut had ended. A flag in the ring was not built, because a worker that is killed cannot set one.
