# A waiting `read` took another file's bytes

**How it showed.** Java counted 1,000,000 lines as about 998,800, after `Process.destroy` had closed a pipe that another thread was reading.

**Found by.** An independent tester of ordinary programs.

**Cause.** A call that waits is made again from its registers, and looked its descriptor up anew.

**Fix.** Such a call holds its open files until it ends or its fibre does. `poll` and `select` still look theirs up anew, as Linux's do.

**Test.** `tests/cases/programs/waiting-read-takes-another-files-bytes.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** A thread's record has a new field, which the other fixes to calls share.
