# `health --wait --rack` gave up while all nodes restarted

**How it showed.** It failed with 125, and said to start each node with `--rack`.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only the nodes that were up were searched for a rack.

**Fix.** If only nodes that are down declare one, that is a risk like any other.

**Test.** `tests/cases/operator/health-wait-gives-up-in-a-mass-restart.py`.

**Cost.** None.
