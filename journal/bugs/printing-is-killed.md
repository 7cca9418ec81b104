# A job within its quota was killed for printing

**How it showed.** 300 threads with 90 MiB of a quota of 96 printed 1.5 MiB each, and their workers were killed for taking memory unasked.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each thread could have 1 MiB of output waiting, and 4 MiB or more of log, but the warden allows a worker 256 KiB a thread.

**Fix.** A worker adds up what its threads have waiting. Past 32 MiB each thread gets 64 KiB of output and as much of log, and then waits until that is
stored.

**Tests.** `tests/cases/security/printing-is-killed.py`, and `a_thread_in_a_worker_with_too_much_waiting_sends_its_log_and_waits_for_it`.

**Cost.** Such a worker's threads wait for the store more often, and send logs that a checkpoint might have made needless. No format changed.
