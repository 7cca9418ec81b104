# `packages_distributions()` was empty

**How it showed.** It gave no package in a job, and 212 natively.

**Found by.** An independent tester of the clients.

**Cause.** Of a package that is not imported, the metadata went without its list of modules.

**Fix.** `top_level.txt` goes too, or else `RECORD`.

**Test.** `tests/cases/clients/packages-have-no-distributions.py`.

**Cost.** One more small file for each installed package.
