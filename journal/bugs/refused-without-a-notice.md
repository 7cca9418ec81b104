# Some calls were refused without the promised notice

**How it showed.** Appending to an input, writing into an empty folder of an input, and `F_GETLK` failed with a bare error number. A program that did not check ended with no result and no hint.

**Found by.** A later independent audit.

**Cause.** Those paths did not write a notice.

**Fix.** `F_GETLK` works. Changing or removing an input, and any unknown `fcntl` command, is named at once. Opening an input for update, or a file in a missing folder of an input, is named at the exit unless the program opened that path later, since Fortran tries an update first for every file.

**Test.** `tests/cases/programs/refused-without-a-word.py`.

**Cost.** The thread's record changed, so its version was raised.

**A sibling.** A later audit found that a path which is not UTF-8 failed with `EILSEQ` and was not named. It now is, and the same case tries it.
