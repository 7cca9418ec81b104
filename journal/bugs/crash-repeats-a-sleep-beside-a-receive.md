# A crash repeated a sleep beside a receive

**How it showed.** One process slept for 30 s while another of its thread waited for a message. After a crash at 18 s the sleep took 49 s.

**Found by.** An independent tester of moves and recovery.

**Cause.** Only a thread that slept as a whole had its log secured, with the reading of the clock that fixed the sleep's end.

**Fix.** A wait for a message counts as a sleep up to the next deadline of any fibre or timer, once for each deadline.

**Test.** `tests/cases/continuity/crash-repeats-a-sleep-beside-a-receive.py`.

**Cost.** Such a thread writes its log to its holders about once in 10 s.
