# A restore skipped just the volumes that it was needed for

**How it showed.** Both disks with a large file were replaced, and the nodes were started. After the documented restore the file was still lost, though the archives were sound.

**Found by.** An independent tester of the operator's tools.

**Cause.** The steps unpacked with `--skip-old-files`, so as to destroy no last copy. A repair had left an empty file under the volume's name. A rotten or partial file did the same.

**Fix.** Archives are unpacked beside the node's own volumes. As it starts, the node takes from them each chunk that it cannot read. Overwriting was rejected, since the archive may be the worse copy.

**Test.** `tests/cases/operator/restore-skips-the-lost-volumes.py`.

**Cost.** A restore needs room for the archives too, and the node reads their volumes once before it joins.
