# Starting a job again for an inherited pipe bred four bugs

**How it showed.** Ctrl-C during the copy for the second start published an answer for half the input. `timeout` never ended that copy. An array's finished tasks ran twice. A job that printed before it read failed. Apart from that, dash's redirections were taken for inherited pipes, and not sent.

**Found by.** An independent tester of the API and the command line.

**Cause.** [The fix for loops over a pipe](loop-over-a-pipe-runs-one-job.md) ran a job without its input first, to learn whether it would read that. So `run` had a stage with no job to cancel, and effects of a first run to undo.

**Fix.** There is no second start. An inherited pipe that has data is read to its end before the job is submitted, while signals still end `run`. Then `run` opens the pipe for writing through `/proc`, and puts the same bytes back, with a `cat` that stays behind if they do not fit. A redirection by dash is known by who else has the pipe.

**Test.** In `tests/cases/requests`: `interrupted-run-publishes-half-its-input.py`, `timeout-never-ends-a-run-on-a-pipe.py`, `second-start-runs-finished-tasks-again.py` and `redirect-under-sh-is-not-sent.py`. Also `clients/inherited-pipe-goes-to-its-reader.py`.

**Cost.** As in 8d25f939, an attached `run` waits, with a notice, for the end of an inherited pipe that has data, even if its job never reads. A flowing socket or another user's pipe needs `--stdin -`. A named pipe of over 1 MiB is not filled again. Only sending input as the job reads it would end these.
