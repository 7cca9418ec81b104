# A mapped file was older than its thread's last line

**How it showed.** A program stored a result through a shared mapping and printed a line. Its node died and the job was cancelled. `fetch` succeeded, with a file that lacked the result.

**Found by.** An independent tester.

**Cause.** A change to the file was counted when a call ended, before the stores were made. So a replay seemed to have caught up at the start of its last stretch.

**Fix.** A change is also counted when such a process begins a call or ends its turn.

**Test.** `tests/cases/history/mapped-file-is-older-than-its-last-line.py`.

**Cost.** A replay must repeat the count, so jobs that an earlier release admitted keep the bug.
