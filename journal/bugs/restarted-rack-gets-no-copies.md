# A rack that had just restarted got no copies

**How it showed.** One rack crashed and was back in seconds, and `health --rack` was content. New threads put both copies in the other rack, whose loss then failed their job.

**Found by.** An independent tester, from a record of clients' requests under faults.

**Cause.** An owner passed over a node for 10 s after a failed write, even once that node had restarted.

**Fix.** It passes over only the boot that failed.

**Test.** `tests/cases/fleet/restarted-rack-gets-no-copies.py`.

**Cost.** A node that restarts on a bad disk is tried once more.
