# The leader went on serving a rotten upload

**How it showed.** An independent audit flipped a bit in the leader's copy of an input. Nodes fetched it, found the wrong hash, and fetched it again each
second, although two controllers had sound copies. The job hung until the scrub came by, which takes days for a terabyte.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** A controller trusted its earlier check of the file, and nodes had no way to say that it was wrong.

**Fix.** A node that reads a wrong hash says so. The controller then reads its copy back, and if it has rotted, removes it and fetches another.

**Test.** `tests/cases/control/leader-serves-rotten-upload.py`.

**Cost.** The wire protocol changed: `ReadBlob` has the new field `is_doubted`.
