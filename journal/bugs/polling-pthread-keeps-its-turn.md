# A pthread that polled for a file never gave up its turn

**How it showed.** One pthread called `access` until another had made a file, and the job hung.

**Found by.** A later independent audit.

**Cause.** Only readings of the clock counted towards the end of a turn.

**Fix.** A turn also ends after 64 calls in a row that fail, ask about a file, or read nothing. Other calls do not count, since a program may well print under a spin lock of its own making. [They have since been counted too](timer-pthread-never-runs.md).

**Test.** `tests/cases/promises/polling-pthread-keeps-its-turn.py`.

**Cost.** The record changed.
