# A huge stack frame overwrote another rank's heap

**How it showed.** A rank declared an array of 1.2 GiB on its stack. The job succeeded, with a MiB of its neighbour's heap overwritten.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** The frame leapt the gap below the stack without touching it.

**Fix.** Tidewater's compilers pass `-fstack-clash-protection`, so such a frame faults in the gap, as Rust's always did. For other builds, a thread whose stack pointer is among other threads' addresses at any interrupt or call ends with a stack overflow. A frame without probes that comes and goes between two of those was still missed, until [homes were scattered](wild-pointers-do-not-fault.md).

**Test.** `tests/cases/programs/huge-frame.py`.

**Cost.** A frame of over a page touches each of its pages.

**Why the rest was thought unfixable.** Such a frame is one subtraction from the stack pointer, by any amount, followed by ordinary stores. It is a wild pointer, and the same program overwrites another pthread's memory on Linux. Only a fault could stop it.
No gap is wide enough for every amount. Neighbours cannot be unmapped while a thread runs, since they run at the same time in the same process. Protection keys would tell only 15 threads apart, and many processors have none.
That leaves a process for each thread, which is another design, or probes, which only the compiler can add.

A second look, by someone else, agreed. A frame that fits [the stack's room](stack-stops-at-16-mib.md) is now served, with probes or without, so only a program that overflows its stack is exposed. A wider gap would move the size at which that happens and no more:
a job's 80 TiB are shared by up to millions of threads. Nor can such programs be refused when they are submitted, since right ones subtract a variable from the stack pointer too.

A third attempt would have given neighbouring homes different protection keys in turn, set in `Backing::track` and switched in `Station::enter`. That would stop any leap of under 15 homes.
It was not built, because the test machines' processors offer no such keys.
