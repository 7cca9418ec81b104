# A living process had no folder in `/proc`, and the user had no name

**How it showed.** `while [ -d /proc/$pid ]` ended at once. psutil found no process, and `import matplotlib` found no home.

**Found by.** An independent tester of ordinary programs.

**Cause.** Only a few files of `/proc` were known, and no folder. There was no `/etc/passwd`.

**Fix.** `/proc` lists each process with its descriptors, OS threads, command and memory. `/etc/passwd` and `/etc/group` have one made-up line each. Tests that took a missing `/etc/passwd` as proof that the node's files are hidden now try `/etc/hosts`.

**Test.** `tests/cases/programs/living-process-has-no-proc-folder.py`, `tests/cases/programs/psutil-finds-no-process.py`, `tests/cases/programs/user-has-no-name-or-home.py`, `tests/cases/programs/calls-answer-as-on-linux.py`.

**Cost.** Up to 4 KiB of each process's arguments are in the record.

**Not done.** Times in `/proc` are 0 and `uptime` is missing, since they would have to be logged.
