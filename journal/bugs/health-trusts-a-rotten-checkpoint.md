# `health` trusts a copy that has just rotted

**How it showed.** One copy of a suspended job's checkpoint was overwritten. `health --wait` returned 0, the other holder was wiped, and the job failed with a message that named the cause.

**Found by.** A review of the documents' limits.

**Cause.** `health` counts the copies that no scrub has found damaged.

**Fix.** This bug is open. None was built. `health` would have to read every copy in the cluster each time, which is hours for each machine of a rolling restart. `drain` and `forget` read back only what one node's leaving puts at stake, so drain a node before wiping it.

**Test.** `tests/cases/fleet/health-trusts-a-rotten-checkpoint.py`, which is expected to fail.

**Cost.** None.
