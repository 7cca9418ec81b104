# The standard streams were always readable and writable

**How it showed.** asyncio took a readable standard output for a broken pipe, and dropped every line but the first. A loop that waited for `POLLHUP` on piped input never ended.

**Found by.** An independent tester of ordinary programs.

**Cause.** Only objects had events of their own.

**Fix.** The standard streams have a pipe's events. An empty input is both readable and hung up, since it also stands for `/dev/null`.

**Test.** `tests/cases/programs/asyncio-takes-stdout-for-closed.py`, `tests/cases/programs/piped-input-never-hangs-up.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** None.
