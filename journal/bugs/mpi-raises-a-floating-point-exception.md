# The MPI library raised a floating-point exception

**How it showed.** A program that traps invalid operations, as with `-ffpe-trap=invalid`, died of `SIGFPE` when it polled while a long send waited for it. Without the trap, the flag was left set.

**Found by.** An independent tester.

**Cause.** The library kept time in `f64`, under the program's own floating-point modes, and converted a negative time to an unsigned integer.

**Fix.** It keeps time in integers.

**Test.** `tests/cases/mpi/poll-raises-a-floating-point-exception.py`.

**Cost.** None. MPI programs must be linked again to get the fix.
