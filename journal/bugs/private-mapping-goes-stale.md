# A private mapping went stale without the promised warning

**How it showed.** A program read old bytes through a private mapping of a file that it had since written, and nothing said so.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Only shared mappings marked their file as mapped.

**Fix.** Every mapping marks its file, and cutting such a file short warns too. POSIX leaves open whether a private mapping shows later writes, so the mapping is still a copy.

**Test.** `tests/cases/programs/private-mapping-is-stale.py`.

**Cost.** None.
