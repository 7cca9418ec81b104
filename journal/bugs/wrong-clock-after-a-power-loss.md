# After a power loss, one wrong clock cut sleeps short and stayed in the threads

**How it showed.** An independent audit restarted every machine, one of four with its clock a day ahead. Threads that were restored there woke 5 s into a sleep of 600 s. A thread's clock never goes back, so they stayed a day ahead.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A node ran threads by its own wall clock until the leader sent an agreed time, and a new leader has none for about two seconds.

**Fix.** A node that has just started does not sync with the directory, and so gets no thread, until its time is confirmed. That takes the agreed time, or one other machine whose clock agrees with its own,
so a sound node hardly waits. With fewer than three machines there is no way to tell, and nothing waits. Nor does a node wait for more than five seconds after the last machine came, unless it disagrees with those that are up and another is expected back.

**Test.** `tests/cases/promises/one-wrong-clock-after-a-blackout.py`.

**Cost.** The wire format changed. A node that restarts while all other machines are down takes threads five seconds later. If the only two machines that are back disagree, both wait for a third, for at most five minutes.
