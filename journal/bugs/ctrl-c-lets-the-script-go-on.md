# A script went on after Ctrl-C

**How it showed.** Ctrl-C cancelled the first of a script's two jobs. The second ran on the half-written file, and published over a good result.

**Found by.** An independent tester of the API and the command line.

**Cause.** `run` exited with 130, which bash takes to mean that the command has handled the interrupt.

**Fix.** Once it has cancelled its job and fetched the files, `run` dies of SIGINT.

**Test.** `tests/cases/requests/ctrl-c-lets-the-script-go-on.py`.

**Cost.** A parent that is no shell sees a signal, and not the status 130.
