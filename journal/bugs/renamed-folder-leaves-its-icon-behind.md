# A renamed folder leaves behind a file whose name has a control character

**How it showed.** A job renamed a folder from a Mac. Its `Icon\r` stayed in the old one, and `run` gave 125 with a notice about keys and orders. Nothing was lost.

**Found by.** An independent test.

**Cause.** `guarded_part` takes any name that `OutputNames` would change for guarded, and `may_expose` lets such a file move only if it keeps its name.

**Fix.** None yet, and none was tried. `OutputNames` changes every control character, so the file could keep its name only by an exception to the rule that guards a user's folders.

**Test.** `tests/cases/changes/renamed-folder-leaves-its-icon-behind.py`, which is expected to fail.
