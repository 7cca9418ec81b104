# An array that spanned the upgrade gave its dot files two kinds of name

**How it showed.** It published `_.done-0` and `.done-1`, and `parts/.config-0` and `parts/_.config-1`, with status 0.

**Found by.** An independent test.

**Cause.** Jobs of 0.3.0 got today's rules, which go by the name and by whether a folder is a home. 0.3.0 went by a mark on the folders that it had made. By reading, such a job could also fail on a `.env` that it had published itself before the upgrade, since today's rule refuses a guarded file whose plain name exists.

**Fix.** A job of V3 keeps 0.3.0's rule. Its nodes read the marks, and mark the folders that they make. Reading alone would not do: a folder that one task made after the upgrade would be the user's to the next. The refusal applies from V4 on.

**Test.** `tests/cases/upgrade/upgrade-renames-half-an-arrays-dot-files.py`.

**Cost.** About 100 lines that only such jobs use, and a flag in the nodes' calls to stores.
