# A node on another's folder, or under another name, deleted its copies

**How it showed.** Nodes came up for some seconds on each other's disks, or with certificates of other names. No disk was lost, but a large file and a checkpoint were.

**Found by.** An independent tester of the operator's tools.

**Cause.** The leader knew nodes by name alone. It took each for a node with a new disk, wrote off its copies, and had it delete those that it was not meant to have.

**Fix.** The leader knows each node's disk. It does not admit a node on another's, while either has copies, and the node logs whose it is. A name in the folder was considered, but would not have covered folders from before the upgrade.

**Test.** `tests/cases/operator/renamed-nodes-delete-their-data.py` and `swapped-folders-delete-large-files.py`.

**Cost.** A node that is renamed without a drain waits until its copies have been made elsewhere.
