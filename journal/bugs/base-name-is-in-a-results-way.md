# An input's base name is in a result's way

**How it showed.** With `--input raw/a.txt`, `sort -o a.txt raw/a.txt` gets `EACCES`, with a notice.

**Found by.** An independent tester of scientific programs.

**Cause.** A second name gives way only to a file that is opened with `O_TRUNC` or `O_EXCL`.

**Fix.** None yet. An empty file there was rejected: `sort -o a.txt a.txt` opens its output in the same way, and would then sort nothing in silence. It needs a copy of the input at the first write.

**Test.** `tests/cases/clients/base-name-is-in-a-results-way.py`, which is expected to fail.
