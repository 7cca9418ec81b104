# An input that was rewritten within a second kept its version

**How it showed.** On a file system with whole seconds, jobs succeeded with a later job's settings.

**Found by.** An independent tester of the connectors.

**Cause.** A version is a size and two times, and those were still in the current tick when `run` returned.

**Fix.** A listing ends only after a tick has passed. It waits whatever the times are, since the server's clock may be off.

**Test.** `tests/cases/connectors/input-rewritten-within-a-second-goes-unnoticed.py`.

**Cost.** A submission with inputs in a shared folder takes 16 ms more, or 1 s more where times are whole seconds.
