# The removal of a late-listed file was dropped in silence

**How it showed.** A job removed a file that had been edited since the submission, in a folder that was listed late. The file rightly stayed, but `run` exited with 0.

**Found by.** An independent test.

**Cause.** Such a file had the same version as a remote input, whose removal, mode and time are not delivered.

**Fix.** It has an inode of its own, `Version::disowned`. Its removal, mode and time are delivered, and `fetch` withholds them with a notice.

**Test.** `tests/cases/changes/removal-of-a-late-listed-file-is-dropped.py`.

**Cost.** None.

**Options.** Counting it as local everywhere would also let a job rename it without its bytes, which nobody could then apply.
