# Mail that had been received made an allocation fail

**How it showed.** A rank sent 100 MiB, heard that all of it had been received, and was refused 95 MiB under a quota of 100. A move, a pause or a crash changed how
much was refused, and so could change a job's answer.

**Found by.** A later independent audit.

**Cause.** A worker's room for mail counts against the quota. It holds mail that is kept until its receiver's next checkpoint, and it shrank only after three idle seconds.
The ledger waited for threads' peaks before it refused, but knew nothing of rooms.

**Fix.** Nodes report what their rooms can give back, and a request that would fit without that waits (`ledger/requests.rs`). Meanwhile the tenant's rooms are pressed: they
ask receivers for checkpoints, shrink to what they hold, and do not grow. Received mail is waited for as long as that takes. That includes what a receiver read before it crashed, and
will read again. Unreceived mail is waited for for five seconds, since it may be meant for the very thread that asks. A single message that is larger than its room waits in the same way,
because its refusal would fail the job. A room's size is its worker's word, so no other tenant ever waits for it.

**Test.** `tests/cases/promises/received-mail-takes-the-quota.py`, `tests/cases/mail/room-is-needed.py`, and `an_allocation_waits_for_room_that_mail_can_give_back_but_more_mail_does_not`.

**Cost.** Near the quota, an allocation may wait for checkpoints, and a refusal may come five seconds later. The protocol between nodes and controllers, a thread's record and
the shared page have new fields.
