# A script's own module gave way to an installed one

**How it showed.** With `sys.path.insert(0, here + "/src")` the job imported the installed package, with status 0.

**Found by.** An independent tester of the clients.

**Cause.** `/src` was taken for an absolute path, and each source was searched only in the folders that it named itself.

**Fix.** Strings count as parts of paths, alone and joined. Every imported name is looked for in every folder that any of the user's sources may put on the path. At first that took in a project's `tests`, which installed packages mention, and overflowed the stack after 24 s. So their names count only for modules and regular packages that are not tests, and the search keeps a list in place of recursing.

**Test.** `tests/cases/clients/own-module-gives-way-to-an-installed-one.py`, `tests/cases/clients/own-modules-are-found-however-the-path-is-set.py`.

**Cost.** Some modules go that are never imported.
