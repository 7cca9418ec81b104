# A `Sender` inside a request to a child that had ended was never dropped

**How it showed.** A request held a `Sender` for its answer, and went to a server that had returned. The wait for the answer never ended, where std gives `RecvError`.

**Found by.** An independent tester.

**Cause.** Serialising a `Sender` splits off some of its channel's weight, which comes back only if somebody decodes the value. The runtime throws away mail for a thread
that has ended. A child also exited without looking at what had reached the receivers that it had dropped.

**Fix.** It is partial. `send` fails, and hands the value back, if this thread joined the receiver's thread while it had a sender for it. A child drops all that has
reached its closed channels before it exits.

A value that reached an ended thread in any other way was still lost with its weight, until [a later fix](request-to-an-ended-thread-hangs.md).

**Test.** `tests/cases/mpi/request-to-a-joined-child-hangs.py`.

**Cost.** Each send, and each sender that is made or dropped, looks at a small map. A child's exit makes a logged receive for each dropped receiver that is still
connected, and for each detached child. Neither was measured. A program that unwraps a send to a joined child now panics, as it does with std.
