# A static program was told of a signal stack that it had not

**Found by.** An independent test.

**How it showed.** A program that makes a stack for signals unless it has one, as Go with cgo does, made none. Its handlers ran elsewhere.

**Cause.** `sigaltstack` gave that answer on purpose to every static program. It keeps Rust's runtime from making a stack with a guard page, which costs each thread two of its worker's mappings.

**Fix.** From behaviour V4 only a thread that has polled its standard streams as Rust's runtime does gets that answer. Telling Rust the truth too would lower how many threads fit in a worker.
The first try used the flag that spares Rust `/proc/self/maps`, but that is not set if standard input is empty.
Its handlers cannot mark it, since it asks before it installs them. So C code in a static Rust program is still misled, as PROGRAMS.md now says.

**Test.** `tests/cases/work/static-program-is-told-of-a-signal-stack.py`.
