# A thread that wrote to many places passed the limit on storage

**How it showed.** A thread appended to 20 files in turn, or filled one out of order, until `EDQUOT`. Its job failed as it delivered, and lost files. So did one that gave a file of 30 MiB three more names.

**Found by.** An independent tester of stores.

**Cause.** Each stored chunk left room for 16 more, but the cache can take 256 without storing any. `link` checked nothing.

**Fix.** Past 16 changed chunks, a thread that is not one stream reserves room for them. Where that runs short it stores them all, and the write is refused only if that is. A new name is checked as a copy. A large write is now checked once, however often it waits.

**Test.** `changed-chunks-pass-the-limit.py`, `mapped-or-linked-result-passes-the-limit.py` and `scattered-rewrites-fit-the-limit.py` in `tests/cases/files`.

**Cost.** Under a limit, such a thread calls the leader now and then, and for each new chunk within 20 MiB of the limit. The record grew.

**What failed.** Refusing as soon as the changed chunks do not fit was not built, since a file that is rewritten in place would count twice. The first fix still counted such chunks, and writes to a file's blocks, so a tester found that updates in place crawled. Neither is counted now.
