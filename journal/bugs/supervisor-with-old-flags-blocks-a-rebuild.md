# A supervisor with old flags blocks a rebuild

**How it showed.** A head was replaced at a new address. While one of the other two etcd services was restarted for its new flags, the new head lost its disk. No controller led, though all three were up.

**Found by.** An independent tester of the stores and the operator's tools.

**Cause.** A supervisor stops its member for a rebuild only once it has heard from every address in its own flags. `health` does not compare those with the membership.

**Fix.** This bug is open, and no fix was built. It does not show once the other service has been restarted with the new flags.

**Test.** `tests/cases/operator/supervisor-with-old-flags-blocks-a-rebuild.py`, which is expected to fail.

**Cost.** None.
