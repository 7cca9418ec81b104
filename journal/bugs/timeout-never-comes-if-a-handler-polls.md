# A receive never timed out if a handler polled

**How it showed.** A receive of 4 s never ended while a handler looked at another port each second.

**Found by.** An independent tester of the core.

**Cause.** The deadline was the fibre's, so the handler's receive took it away. A handler that jumped out left it for the next receive.

**Fix.** The handler's frame keeps it, in words that Linux leaves unused, and `sigreturn` puts it back.

**Test.** `tests/cases/core/timeout-never-comes-if-a-handler-polls.py`.

**Cost.** None.
