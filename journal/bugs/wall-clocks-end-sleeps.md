# Wall clocks ended sleeps and fired alarms

**How it showed.** After all machines' clocks were set an hour forward, a move or a crash ended `sleep(600)` at once, and `alarm(600)` killed its job. So did a move between two machines that disagreed.

**Found by.** An independent tester of moves and recovery.

**Cause.** A thread had one clock, which was its node's time of day. Nothing else told how long it had been away.

**Fix.** Heartbeats and their answers carry a steady count, and whoever is behind catches up, so it needs no majority and outlasts leaders. A thread's monotonic clock is tied to that count, in its record and in its log.
Its wall clock is that plus a logged lead, and a deadline on the wall clock is converted as the wait begins. Counting only the time on a node was not built, since a crash or a suspension would then repeat any sleep.

**Test.** In `tests/cases/continuity`: `move-fires-an-alarm-once-clocks-are-set-forward.py`, `crash-fires-an-alarm-once-clocks-are-set-forward.py` and `move-between-two-clocks-ends-a-sleep.py`.

**Cost.** The wire and the record changed, and a thread that reads a clock logs one more entry. Jobs of 8d25f939 keep their one clock. A wait for a time of day is not cut short when clocks are set past it, as it is on Linux.
If every member is down at once no steady clock is left, so wall clocks say how long that was.
A later tester found that this counted an earlier setting too, if no checkpoint had followed it. So a node now saves its threads when its time goes forward (`restart-fires-an-alarm-once-clocks-were-set-forward.py`).
