# A result with two names passed the limit on storage

**How it showed.** A large result with a hard link was written until `EDQUOT`. The job failed as it delivered, and cut another result.

**Found by.** An independent tester of the fixes to the limit.

**Cause.** Changed chunks were counted once for each file, but are delivered under each name.

**Fix.** They count for each name, and such a file always reserves room for them.

**Test.** `tests/cases/files/linked-result-written-until-the-limit-is-lost.py`.

**Cost.** Under a limit, writing such a file calls the leader more often.
