# A long log killed its worker

**How it showed.** With no fault at all, a thread of over 64 MiB that read the clock a few million times was killed at its next print, again
and again, until its job failed. The node said only that the worker had died.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The worker handed its node all the unsent log in one frame. A log may reach 128 MiB, and the node takes a frame of over 8 MiB for
garbage. The node also put all appends for one pair of holders into one call, of any size, which had 3 s to be answered.

**Fix.** The log goes in pieces of about 1 MiB, each after the last is safe. A piece ends where an entry does, because a crash may leave it as
the end of the log. A piece can now cross the confirmation of a checkpoint that lies beyond it, so the node lets the log skip to that
checkpoint. Large appends take turns, 2 MiB at a time for each pair of holders, and a call's deadline grows with the bytes under way. The node
says why it refuses a frame.

**Tests.** `tests/cases/state/long-log-kills-the-worker.py`, and the unit tests in `thread_io::log`, `protocol::durability` and
`node::saves::append`.

**Cost.** A long log takes one round trip and one sync for each MiB. A holder whose disk hangs is noticed later if much log is on its way.
No format changed.
