# A supervisor with old flags blocked a rebuild

**How it showed.** A head was replaced at a new address. While one of the other two etcd services was restarted for its new flags, the new head lost its disk. No controller led, though all three were up.

**Found by.** An independent tester of the stores and the operator's tools.

**Cause.** A supervisor stops its member for a rebuild only once it has heard from every address in its own flags. `health` does not compare those with the membership.

**Fix.** While there is a quorum, a supervisor compares etcd's members with its flags once a second. If exactly one has another host, it logs that, and asks there whenever the address in its flags does not answer.

**Options.** Stopping without hearing from all is safe, but not enough: the member with the old flags often has the best log, and must hear from all to rebuild.
Taking addresses from the other supervisors' flags could make one with new flags count a head that has been replaced.

**What is left.** It must have seen the new member before the quorum went, and only the host may differ. Otherwise it still needs its restart.

**Test.** `tests/cases/operator/supervisor-with-old-flags-blocks-a-rebuild.py`.

**Cost.** Each supervisor lists the members once a second.
