# A rule cannot rename what it was sent

**How it showed.** A tool that sets its old log or its empty output folder aside fails with EACCES. Both worked under 8d25f939, which sent neither.

**Found by.** An independent tester of the fixes to the clients.

**Cause.** The profile ships them as inputs, and an input cannot be renamed.

**Fix.** This bug is open, and no fix was built. Not sending them gave wrong answers to rules that read them.

**Test.** `tests/cases/clients/rerun-cannot-rename-its-by-product.py`, `tests/cases/clients/tool-cannot-set-its-outdir-aside.py`, which is expected to fail.

**Cost.** None.
