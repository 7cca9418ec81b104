# A command could abort as it exited

**How it showed.** Of 192 `run`s on crowded cores, one printed its job's output and then died of SIGABRT, with no message. Its status was 134, and not the job's.

**Found by.** CI, in `clients/many-piped-runs-fail.py`. Any step that runs a job could have failed so.

**Cause.** aws-lc has a destructor that stops its random numbers at exit. A thread that first asks for some afterwards write-locks its own lock, and then read-locks it, meaning to block for ever. glibc answers EDEADLK, and aws-lc aborts. `run` has two threads that may dial late: the one that listens for requests for files, and the one that glances at the job's state.

**What failed.** A hundred more runs did not repeat it, nor did a preloaded destructor that sleeps. The cause came from reading every silent `abort` in the libraries.

**Fix.** `tidewater` and the harness leave by `_exit`, which runs no destructor. Joining every thread first was the other option, but one that is dialling a dead head would hold up the exit.

**Test.** `tests/cases/clients/run-aborts-as-it-exits.py` holds up other threads' `connect` until the exit has begun.

**What is left.** Another program that uses the client library has the same race if it exits while it serves a job's files.
