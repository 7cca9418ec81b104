# A passing cut let refused nodes fail a job

**How it showed.** A bucket admitted one node of three. Nobody could dial that node for a few seconds, and the others' refusals failed a finished job. No release had this.

**Found by.** An independent test. Reading showed that those nodes also find every name hidden, which can fail a job too, or leave an old result in sight.

**Cause.** [An earlier fix](undialled-node-stops-an-arrays-publishing.md) gave a silent node no say from the moment that it was out of reach.

**Fix.** A refusal waits for every node that was asked. A hidden name counts without an unreachable node only if a node that found it hidden can begin an upload there, and so is admitted.

**Test.** `tests/cases/connectors/passing-cut-lets-refused-nodes-fail-a-job.py`.

**Cost.** While a node is out of reach, each hidden name takes two more requests, and a job that the store really refuses waits. That is a known issue.
