# A node that none could dial stopped an array's publishing

**How it showed.** With credentials that may not list, S3 answers 403 about an absent key. Three nodes agreed on that, and the task waited for ever for the fourth, whose address was wrong.

**Found by.** An independent test.

**Cause.** A refusal, or a hidden name, counted only if no node that was asked had been silent.

**Fix.** A silent node that no other can reach has no say, as one that is down has none. It is still asked, last, since it may be the only one that can do the work. Any other node's silence is still waited out.

**Test.** `tests/cases/connectors/undialled-node-stops-an-arrays-publishing.py`.

**Cost.** If only such a node may use the store, and the leader cannot reach it either, the others' refusal fails the job.
