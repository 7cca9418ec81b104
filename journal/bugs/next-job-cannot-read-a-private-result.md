# One node's refused read failed a job

**How it showed.** A result with mode 0600 could be read only by tasks on the node whose uid had published it.

**Found by.** An independent tester of the connectors.

**Cause.** A node's error in reading was taken for the store's.

**Fix.** A node that cannot read a range, or hears nothing for 10 s, has other nodes read it. A refusal fails the job only if they agree. `clients/reader-is-served-by-another-node.py` tries missing and hung mounts.

**Test.** `tests/cases/connectors/next-job-cannot-read-a-private-result.py`.

**Cost.** Such ranges cross the network twice. A node holds up to four of them for each tenant and store, outside its `--memory`. While the only node that may read a file is down, its readers fail.
