# A restore, or an old catalog, destroyed both copies of large files

**How it showed.** After the documented backup and restore, a finished job's file of 64 MiB was gone. So was one after a controller had run for some seconds from an old disk.

**Found by.** Independent testers of files and of the operator's tools.

**Cause.** The steps said that nodes hold nothing worth a backup, and emptied them. Nodes obeyed any catalog that knew of a volume's opening.

**Fix.** The backup includes the nodes' volumes, and the restore keeps them. A node that leaves a catalog sets its volumes aside, as it does its checkpoints. The leader lets no copy be deleted while its volume lacks one, and repairs from such spare copies, so an archive may be unpacked on any node.

**Test.** `tests/cases/operator/restore-loses-large-files.py`, and `old-catalog-deletes-large-files.py` there and in `files`.

**Cost.** A backup has two copies of each large file. Volumes from after it stay until their node is emptied. A node's `cluster` file has a new field, and is saved more often while volumes change.
