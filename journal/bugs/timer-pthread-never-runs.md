# A pthread that worked until another set a flag never ended

**How it showed.** One pthread slept for a second and set a flag. Another computed, and wrote a file after each step, until the flag was set. Natively that takes a second, and on Tidewater it never ended.

**Found by.** A later independent audit.

**Cause.** The worker kept its turn, since it never waited, read the clock or polled. Other calls did not count, because a program may make them under a spin lock of its own.

**Fix.** A pthread that spins [now gives way](spinning-pthread-keeps-its-turn.md), so a turn also ends after 256 calls of any kind. That [caused two bugs](cut-turns-and-mail.md) in programs that receive mail.

**Test.** `tests/cases/programs/timer-pthread-never-runs.py`.

**Cost.** The record changed. A pthread can now lose its turn in any call under a spin lock of its own making. If another then waited for that lock in a loop that counts and never yields, the job hung.
That [has been fixed](spin-that-counts.md).
