# `forget` took the last copy of a running thread's checkpoint

**How it showed.** Both holders of a thread were drained, stopped and forgotten, with no `--force`. The one machine that was left could take no new checkpoint, so its next reboot failed the job.

**Found by.** An independent tester.

**Cause.** `forget` looked only at threads that were lost or had exited.

**Fix.** It looks at every thread.

**Test.** `tests/cases/control/forget-takes-a-living-threads-last-copy.py`.

**Cost.** `forget` is refused until such a thread has new holders.
