# Repairs of large files trusted a bad sector, or never ended

**How it showed.** A sector that always rotted was repaired in place and counted as sound. Repairs kept choosing a full node, or waited an hour for a hung disk. One lost chunk left four sound files with one copy.

**Found by.** An independent tester of files.

**Cause.** A repair was not read back, and its success erased the memory of the damage. Once every node had failed, the same one was chosen for ever. A repair waited for a lock that a deletion held on the hung disk. One that lacked any chunk was thrown away.

**Fix.** Repairs are read back, and a copy that is damaged twice moves. The node that failed longest ago is tried first. A hung disk ends the wait. A chunk that no disk gives in two tries is recorded as lost, and the rest is repaired as usual. The search for it goes on.

**Test.** In `tests/cases/files`: `repair-trusts-a-stuck-sector.py`, `repair-keeps-choosing-a-full-node.py`, `repair-waits-for-a-hung-disk.py` and `one-lost-chunk-strands-sound-files.py`.

**Cost.** A repair reads what it wrote. A volume's record has a new field.
