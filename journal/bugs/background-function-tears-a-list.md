# A run in a background function drains its loop's list

**How it showed.** A loop over a piped list of more than 1 MiB stopped after two lines.

**Found by.** An independent tester of the client's fixes.

**Cause.** `run` knows the background by an ignored SIGINT, which bash does not pass on through a function.

**Fix.** None yet.

**Test.** `tests/cases/clients/background-function-tears-a-list.py`, which is expected to fail.
