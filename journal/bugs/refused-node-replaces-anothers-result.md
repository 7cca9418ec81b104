# One refused node made a taken name look free

**How it showed.** With S3 refusing one node of three, tasks replaced each other's results and succeeded.

**Found by.** An independent tester of the connectors.

**Cause.** A node answered a refused `HEAD` as it would for a file with no mark, so no other was asked.

**Fix.** "May not look" is an answer of its own, after which other nodes are asked. It counts as free only in S3 and if they agree, since credentials that may only write get it for every name. Any refusal but 403 is an error.

**Test.** `tests/cases/connectors/refused-node-replaces-anothers-result.py`.

**Cost.** With such credentials, each look at a name takes up to eight requests.
