# An rpath in a response file made a program that crashed before `main`

**How it showed.** `tidewater mpicc @link.rsp` linked with no warning.

**Found by.** An independent tester of the clients.

**Cause.** Options for dynamic linking were taken out only of the command's own words.

**Fix.** Response files are read first, the linker's too, with gcc's rules for quotes. A `-c` in one now counts as well.

**Test.** `tests/cases/clients/rpath-in-a-response-file-crashes-the-program.py`.

**Cost.** A response file that needs a change is passed as words, which must fit in a command.
