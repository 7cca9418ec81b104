# One upload under many names filled a node

**How it showed.** Jobs named a file of 512 MiB as 5,000 inputs, and nodes of 256 MiB grew to 400 MiB.

**Found by.** An independent tester of the guards between tenants.

**Cause.** A worker's first message had the file's checksums once for each name.

**Fix.** It has them once for each file, and the worker shares them.

**Test.** `tests/cases/tenants/one-upload-under-many-names-fills-a-node.py`.

**Cost.** None.
