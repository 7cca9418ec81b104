# A module got the system's library in place of its environment's

**How it showed.** conda-forge's netCDF4 could not be imported. If the system had a library of the same name, the job used that, with status 0.

**Found by.** An independent tester of scientific programs.

**Cause.** `ldd` was asked about each module alone, but the loader also searches the `DT_RPATH` of the program that loads it.

**Fix.** `ldd` is asked again with each such path in front, and both answers are shipped, since a module with a `DT_RUNPATH` ignores the program's.

**Test.** `tests/cases/clients/programs-rpath-is-not-searched-for-modules.py`.

**Cost.** `ldd` runs twice for the modules of such a program, unless that folder is in an `--image`.
