# `drain` trusted a rotten copy of a suspended thread

**How it showed.** One of two nodes was drained and replaced. The other's copy of a checkpoint had rotted, so the job failed.

**Found by.** A review of the rule for whether a machine may go.

**Cause.** With nowhere to make a new copy, a drain counted on the remaining one unread. Only `forget` read checkpoints back.

**Fix.** Both commands share one reading, of checkpoints and volumes. It outlasts a request, and has a damaged copy repaired. That alone made the drain hang, because a holder refused a checkpoint no newer than its rotten one. It now takes the same one from a repair.

**Test.** `tests/cases/fleet/drain-trusts-a-rotten-checkpoint.py`.

**Cost.** Such a drain reads all suspended threads once.
