# A right program could not have a stack of over 16 MiB

**How it showed.** A program with a large automatic array, which runs after `ulimit -s unlimited`, died of a stack overflow although it had quota to spare. One that raised its own limit was refused. Pthreads and OpenMP's threads could already have any size.

**Found by.** A developer or a reviewer, while other bugs were being fixed. The record does not say which.

**Cause.** Every stack had the same fixed room, and nobody can run `ulimit` for a job.

**Fix.** A stack now grows into the addresses below it, which were only a gap: 1 GiB in a job of up to 256 threads. Addresses must be set aside at birth, so a program that needs more says so with the linker's
`-z stack-size`, and its first extent is sized for that. The error of an overflow names that option. `setrlimit` accepts any limit that fits the room. A stack is charged at most 2 MiB ahead, as before.

**Tests.** `tests/cases/programs/large-stack.py`, and `tests/cases/promises/raised-stack-limit-is-ignored.py`, which no longer accepts a refusal.

**Cost.** A recursion without end takes up to 1 GiB of its tenant's memory, and a second or so, before it is stopped. The record changed.
