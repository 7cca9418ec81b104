# `mprotect` of a static program's data was ignored

**How it showed.** An incremental saver saw none of 8 writes to a global table.

**Found by.** An independent tester of ordinary programs.

**Cause.** glibc's protection of its relocated data is skipped, to save each thread a mapping. The test for that covered the whole program.

**Fix.** It covers only `PT_GNU_RELRO`. For a dynamic program, where that range is guessed, nothing is skipped once the process handles `SIGSEGV`.

**Test.** `tests/cases/programs/mprotect-of-static-data-is-ignored.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** One more mapping for each library that such a process loads.
