# An input that was written over lost its mode

**How it showed.** `cp` over an input delivered a file of mode 0000, and `>` made a private one public.

**Found by.** An independent tester of ordinary programs.

**Cause.** The replacement was created with the call's `mode`, which means nothing for a file that exists.

**Fix.** It gets the input's mode, or the usual one if the input has none.

**Test.** `tests/cases/programs/overwritten-input-loses-its-mode.py`.

**Cost.** None.
