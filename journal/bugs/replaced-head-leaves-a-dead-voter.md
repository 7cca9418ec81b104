# A head that was replaced at a new address left a dead voter

**How it showed.** `health --wait` returned 0, and the loss of one more head stopped the cluster.

**Found by.** An independent tester of the operator's tools.

**Cause.** A member removed only a former self with its own address, so etcd had four voters. `health` asked only the three that it knew.

**Fix.** A member that finds the cluster full removes those that its flags do not list. It removes none otherwise, so one with stale flags cannot shrink the cluster. `health` compares etcd's own list with its own.

**Test.** `tests/cases/operator/head-at-a-new-address-leaves-a-dead-voter.py`.

**Cost.** `health` asks each member one more question.
