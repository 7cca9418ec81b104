# Common linker options made a program crash before `main`

**How it showed.** With `-Wl,-rpath`, `-Wl,-Bdynamic`, `-Wl,--export-dynamic`, `-static-libstdc++` or `-static-libgfortran`, a program linked without a word and died of a segmentation fault.

**Found by.** An independent tester.

**Cause.** Those ask for dynamic linking or its tables, which a static PIE cannot have. The compilers took out only `-static` and the options about PIE.

**Fix.** They take these out too, also from within `-Wl,` and `-Xlinker` (`mpicc/src/linkage.rs`).

**Test.** `tests/cases/programs/linker-options-break-the-program.py`, and a unit test beside the fix.

**Cost.** A library that exists only as a shared object now fails at the link, where it crashed the program.
