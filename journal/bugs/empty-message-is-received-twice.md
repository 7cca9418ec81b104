# An empty message was received twice

**How it showed.** A C++ rank received into an empty vector, whose `data()` is null. `tw_recv_from` said `TW_OK` but left the message, the next receive got it again, and a sum was 2 where 5 is right.

**Found by.** An independent tester.

**Cause.** A null buffer means to `tw_port_recv` that the message is only to be described. The three plain receives passed it on, and did not say so.

**Fix.** They take a null buffer for one of no bytes. `tw_port_recv` keeps the meaning that it documents.

**Test.** `tests/cases/mail/empty-message-is-received-twice.py`.

**Cost.** Programs must be rebuilt. One that looked at a message with `tw_recv(NULL, ...)` must use `tw_port_recv`.
