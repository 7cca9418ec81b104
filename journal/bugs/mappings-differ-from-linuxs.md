# Shared mappings had no protection, and private ones went stale

**How it showed.** A store to a read-only shared mapping changed the file, and `mprotect` on one did nothing. A private mapping never showed later writes, and `MADV_DONTNEED` did not reset it.

**Found by.** Reading the documents for known differences from Linux.

**Cause.** A shared mapping is the file's own block, which the worker must be able to write. A private one is a copy, and nothing recorded of what.

**Fix.** Each process has guards on its shared mappings. The worker lifts those in its way, and puts them back before the thread runs. Private views are recorded, and their stale pages are read again before their process runs.

**Test.** The family `mappings` of `tests/cases/programs/random-calls-match-linux.py`.

**Cost.** Two `mprotect` calls for each write under a read-only mapping. A removed file keeps its memory while a private view of it lasts, as on Linux.

**What failed.** Two mappings of one page still have one address, since tracked private memory cannot be at two. A view that has been writable does not follow its file. Hashes of its pages would take a store of the same bytes for none, and that is how programs ask for their own copy.
