# A leader whose disk hung led for ever

**How it showed.** By reading, and then in a case: with three controllers, the leader's disk stopped answering. etcd was sound, so it kept the lead, and no job could print or end.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** A leader gave way only if a trial write failed, and that write had no deadline.

**Fix.** Every controller writes, syncs and reads back one byte every five seconds (`store::outage`). If that takes 20 s, its disk counts as one that takes no writes: a leader gives way if the others can store
without it, and `health` names the disk. A single controller can only say so in its log.

**Test.** `tests/cases/control/leader-disk-hangs.py`.

**Cost.** One small sync every five seconds, and the file `probe` in a controller's folder. A controller's answer to a survey has a new field.
