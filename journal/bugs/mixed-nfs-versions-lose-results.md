# Nodes with and without extended attributes missed each other's marks

**How it showed.** With one export mounted in two ways, tasks replaced each other's results.

**Found by.** An independent tester of the connectors.

**Cause.** A node read and wrote either the attribute or the file beside, never both.

**Fix.** Every node reads both. The file is always written unless every node that is known to have the folder has it on a local disk. It is put in place by a rename, in a folder with its parent's mode, so any uid can replace it.

**Test.** `tests/cases/connectors/mixed-nfs-versions-lose-results.py`.

**Cost.** On NFS 4.2, each of a task's files and each new folder takes one more file and two more syncs.
