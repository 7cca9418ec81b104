# A node that none could dial stopped an array's publishing

**How it showed.** With credentials that may not list, S3 answers 403 about an absent key. Three nodes agreed on that, and the task waited for ever for the fourth, whose address was wrong.

**Found by.** An independent test.

**Cause.** A refusal, or a hidden name, counted only if no node that was asked had been silent.

**Fix.** A silent node that no other can reach has no say about a hidden name in S3, if a node that finds it hidden may write there. It is still asked, last, since it may be the only one that can do the work. Any other node's silence is still waited out.

**Test.** `tests/cases/connectors/undialled-node-stops-an-arrays-publishing.py`.

**Cost.** A refusal still waits for that node. [Discounting it there failed jobs](passing-cut-lets-refused-nodes-fail-a-job.md).
