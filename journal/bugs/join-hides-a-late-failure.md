# A join hid a child's failure after it had returned

**How it showed.** A child returned, and then failed in an exit handler. `tw_join` said that it had succeeded.

**Found by.** An independent tester of the core, as a lead.

**Cause.** Both SDKs read the child's exit status, and ignored it once they had a result.

**Fix.** A status other than 0 overrides the result.

**Test.** `tests/cases/core/child-fails-after-it-returns.py`.

**Cost.** None.
