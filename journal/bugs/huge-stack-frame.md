# A huge stack frame overwrote another rank's heap

**How it showed.** A rank declared an array of 1.2 GiB on its stack. The job succeeded, with a MiB of its neighbour's heap overwritten.

**Cause.** The frame leapt the gap below the stack without touching it.

**Fix.** Tidewater's compilers pass `-fstack-clash-protection`, so such a frame faults in the gap, as Rust's always did. For other builds, a thread whose stack pointer is among other threads' addresses at any interrupt or call ends with a stack overflow. A frame without probes that comes and goes between two of those is still missed: `huge-frame-without-probes.py` shows that.

**Test.** `tests/cases/programs/huge-frame.py`.

**Cost.** A frame of over a page touches each of its pages.
