# A run in a background function drained its loop's list

**How it showed.** A loop over a piped list of more than 1 MiB stopped after two lines.

**Found by.** An independent tester of the client's fixes.

**Cause.** `run` knew the background by an ignored SIGINT, which bash does not pass on through a function, nor `timeout` at all.

**Fix.** Before `run` drains a pipe, it looks at each shell from which it inherited that. The shell must be asleep, have started nothing since but the rest of a pipeline, and have no other child with that input. Otherwise the pipe is not sent.

**Test.** `tests/cases/clients/background-function-tears-a-list.py`.

**Cost.** Such a job needs `--stdin -` if it does read over 1 MiB, even if the other child never reads: `long-pipe-is-unsent-beside-a-harmless-child.py` is expected to fail. Ignoring older children was rejected, since `wait -n` lets a loop go on when one ends. A parent that is no shell is still trusted to wait.
