# Stores to a shared mapping of a file were lost

**How it showed.** A program mapped its file as shared and read-only, made it writable with `mprotect`, and stored to it. Every call succeeded, and the file kept its old bytes.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** `mmap` refused shared, writable mappings, but `mprotect` did not know that a region stood for a shared file.

**Fix.** Such regions are marked, and `mprotect` refuses to make them writable, with the same notice as `mmap`. These mappings have never been supported.

**Test.** `tests/cases/programs/shared-mapping-made-writable.py`.

**Cost.** The thread's record changed, so its version was raised.
