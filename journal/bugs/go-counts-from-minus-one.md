# The vDSO changed vector registers

**Found by.** An independent test.

**How it showed.** In 0.3.0, variables that a Go 1.26 program cleared after `time.Now()` held -1, and it ended with status 0.
[Keeping `xmm0` to `xmm15`](go-loses-its-zero-register.md) had cured Go. But a C program that fills every vector register still found some changed after 3,000 readings of 3,000.

**Cause.** The vDSO calls the gate, which cleared the upper halves and AVX-512's registers, and marked `xmm31` and `k7`. Linux's touches none of them.

**Fix.** From behaviour V4 a call of the vDSO saves all of them with `xsave`, and comes back as a system call does. That is one rule, and less assembly.

| the vDSO keeps | `clock_gettime`, in µs of CPU, on a crowded host, in two alternate runs |
|---|---|
| sixteen SSE registers | 0.29 to 0.47 |
| all | 0.44 to 0.67 |

**Left as it is.** `xmm15` is all ones as a program or a signal's handler begins, where Linux has zeros. No convention promises those, Go clears it in both places,
and [replays need the mark](crash-fails-a-program-that-writes-unset-bytes.md). A job that 0.3.0 admitted keeps the old vDSO, since its replays must repeat what it did.

**Test.** `tests/cases/work/go-counts-from-minus-one.py`, with a Go that the suite fetches.
