# `--label` cut a long line in two

**How it showed.** A line of 100 kB got a newline and a second label in its middle.

**Found by.** An independent tester.

**Cause.** Labelling held back only 64 KiB of an unfinished line, though lines of up to 1 MiB are to stay whole.

**Fix.** It holds back 1 MiB.

**Test.** `tests/cases/programs/label-cuts-a-long-line.py`.

**Cost.** The client may hold 1 MiB for each thread that is in the middle of a line.
