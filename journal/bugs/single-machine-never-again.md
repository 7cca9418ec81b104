# A cluster of one machine never checkpointed again once it had known a second

**How it showed.** A second machine joined a `--single-machine` cluster, and was later drained and forgotten. Every `checkpoint()` then hung, with the advice to use the flag that the node had.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The roster counted forgotten members among its machines, and so wanted two copies.

**Fix.** It leaves them out.

**Test.** `tests/cases/promises/single-machine-never-again.py`.

**Cost.** None. No format changed.
