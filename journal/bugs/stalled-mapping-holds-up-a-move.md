# A store that stalled under a mapping held up a move

**How it showed.** `move` hung, and after 30 s the job's threads on that node went back to their checkpoints.

**Found by.** Its authors, who listed it as a limit.

**Cause.** A call that read a mapping of a remote input, or copied one, waited for the range on the worker's kernel thread.

**Fix.** Writes, sends and `mmap` stop before each piece until its ranges have come, as reads do. An `mmap` that can be resumed would need new saved state, and was not tried.

**Test.** `tests/cases/connectors/stalled-mapping-holds-up-a-move.py`.

**Cost.** A send or a copied mapping is covered only for its first 128 MiB, and only if the cache keeps that. A path or structure that lies in such a mapping is not covered.
