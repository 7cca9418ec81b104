# After a crash in a job's end, its files were older than its last lines

**How it showed.** A thread kept writing a number to its file and printing it. The job was cancelled, and the node died during the delivery. The output ended with 122, the file had 110, and `fetch` succeeded.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A thread runs on after the checkpoint that [its job's end waits for](cancel-after-a-crash-loses-files.md), because others may need its mail for their replays. That checkpoint counted as final all the same.

**Fix.** Once a thread has heard that its job is ending, it makes no new mark until a checkpoint has the change, or in a job that recovers as a whole until that cut is committed. Messages and output
already wait for their marks, so nobody hears of a change that a crash could undo. No replay is held up, since all that it needs was sent behind old marks. No checkpoint is special any more, and a success is judged like any other end.

Stopping the thread at that checkpoint would have been simpler, but wrong. The ranks of a job that is about to succeed can still be revived by a crash, and may then need more from a child.

Two smaller gaps went with it. A thread that makes its first file while its job is ending now hears of the end first. And a stop that did not wait for a checkpoint can show lines whose marks
never reached the log. Such a thread now tells the directory before they leave, and if it is then lost, `fetch` fails.

**Tests.** `files-older-than-the-last-line.py` and `stop-shows-unlogged-lines.py` in `tests/cases/promises`, `once_its_job_is_ending_a_thread_prints_only_about_files_that_are_saved` and `files_that_were_never_saved_are_not_whole_after_a_crash`.

**Cost.** A thread that keeps writing and printing takes checkpoints back to back until it is stopped. A child's unfinished line now counts as a change, so `fetch` fails if it is lost. The record, the meaning of a mark in the log,
the directory's entry and ops, and the worker's events changed.
