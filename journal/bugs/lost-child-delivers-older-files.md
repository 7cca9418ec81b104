# A child that was lost as its job succeeded delivered older files

**How it showed.** It was found while [unjoined children's results](unjoined-children-lose-their-results.md) were being fixed. A child wrote a file and told its
parent, its node crashed, and the parent exited. The child was stopped before it had replayed, and delivered the file of its last checkpoint.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A stopped thread does not replay. And a replay had no end to wait for, since a send that depends on no logged answer leaves no trace in the log.

**Fix.** A child that has changed its files logs its next send. When the ranks have finished, the directory asks each such child for a last checkpoint, which it takes once
any replay is over. Only then does the job stop. Until then all threads run, so a replay gets its mail as in any recovery.

Its output is [made safe in another way](lost-child-loses-its-last-lines.md).

**Test.** `tests/cases/programs/lost-child-has-its-files.py`.

**Cost.** Such a send waits for its log, and a job that leaves such children running takes a checkpoint of each before it ends.
If [it is needed](success-waits-for-a-second-machine.md), that one waits like any other while only one machine of several is up. The job says so, and `cancel` gets the files without it.
The entry, the directory's ops, the worker's commands and events, and the meaning of a child's log changed.
