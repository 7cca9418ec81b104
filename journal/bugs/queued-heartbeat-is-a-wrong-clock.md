# A slow leader set every node's time back

**How it showed.** Under heavy load in an independent audit, the nodes set their time back by 4.4 s, and forward again a second later.

**Found by.** A later independent audit.

**Cause.** The leader compared each heartbeat's wall clock with the moment at which it took the heartbeat up. While all of them waited in its queue, all the clocks seemed slow, and they agreed.

**Fix.** A heartbeat also has the node's steady clock. The leader keeps the least difference that it has seen between that and its own, and dates each heartbeat by it (`time::Transit`).
A leader that is slow from its very first heartbeat still has nothing better to go by.

**Test.** `a_heartbeat_that_has_waited_is_dated_by_when_it_was_sent` in `protocol::time`.

**Cost.** None. No format changed.

**A bug that this fix caused.** A steady clock that stood still for up to 30 s, as in a paused VM, looked like a queue, and the node was misdated for a hundred times as long. A heartbeat says how often its node has been advised,
and is now never dated before that advice was given. The test is `a_steady_clock_that_stood_still_misdates_one_heartbeat_alone`.
