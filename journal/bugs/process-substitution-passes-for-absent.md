# `<(command)` as an argument passed for absent

**How it showed.** A job that was given `/dev/fd/63` could not open it. Its pipeline counted no lines, and succeeded.

**Found by.** An independent test.

**Cause.** `/dev/fd` is the job's own, and `run` passed the word on unchecked.

**Fix.** `run` refuses an argument that ends in the path of a descriptor above 2 which it has inherited. A word with blanks is let through, since it may be a script that opens descriptors of its own.

**Test.** `tests/cases/clients/process-substitution-passes-for-absent.py`.

**Cost.** None. Such a pipe is still not sent.
