# A send within the quota was starved by its neighbours' small messages

**How it showed.** A rank that needed 200 MiB of room for mail, within a quota of 350, never got it while other ranks passed 16 KiB now and then.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A worker gets more than half of what is free only once its mail has stood still for ten seconds, and any message began that time again.

**Fix.** A blocked send tells its node how long it has waited (`Event::NoRoom`), and ten seconds of that count as well.

**Test.** `tests/cases/mail/starved-send.py`.

**Cost.** Mail may take quota that an allocation would have had, in more cases than before. The protocol between a node and its workers has a new event.
