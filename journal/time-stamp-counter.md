# Logging the time-stamp counter

**Problem.** FFTW's default planner times its candidates with `rdtsc`. A replay chose other plans, made other calls, and failed the job. An independent audit found that.

**Options.** `prctl(PR_SET_TSC)` makes the instruction fault on one kernel thread. The first guess was to leave that on for every runner. On an AMD EPYC virtual machine, on a busy host:

| | off | on |
|---|---|---|
| the runner's own clock, read at each call of a thread's (the vDSO uses `rdtsc`) | 26 ns | 246 ns, as a system call |
| a round trip through pipes to another process on the same core | 6.4 µs | 17.6 µs |

So every job would pay. Switching it at each entry costs 6.7 µs each way. Patching the instruction would need a disassembly that is never wrong, in code that threads share with a checked cache.

**Decision.** It is on only for a thread that may read the counter. The worker searches the program's code for the opcodes, and decodes each function that has them. If it cannot tell, as without symbols, it turns it on.
So it does once a thread maps executable memory. Every glibc program has one `rdtsc`, in the adaptive mutex's back-off, on which nothing can depend. That one is passed over by name.
The first decoder, yaxpeax, did not know `kmovd`, and so took a plain C++ program for a reader. iced-x86 does. The search adds a millisecond or two to the start of a small program's worker.

The answer is the thread's logged clock, so it runs at 1 GHz everywhere and never jumps at a move. It counts from a recent origin, since FFTW turns readings into doubles.

| best of 15, in two or three runs each | before | after |
|---|---|---|
| `rdtsc` | 13 ns | 4.1 to 4.8 µs |
| an exchange of two ranks on one node, in a program that has `rdtsc` | 7.0 to 7.1 µs | 11.5 to 14.6 µs |
| the same, in one that has none | 4.4 to 8.3 µs | 4.6 to 6.8 µs |
| FFTW's planning of 4,800 points | 2.7 to 2.9 s | 3.6 to 5.8 s |
| the transform that it chose | 12.2 to 13.3 µs | 12.3 to 18.2 µs |

A thread that needs the real counter calls `prctl(PR_SET_TSC, PR_TSC_ENABLE)`, and is back at 13 ns. The fault tests do, since they see rollbacks by values that no replay repeats.

**The rest of the kind.** `rdrand`, `rdseed`, `rdpid`, `rdpru`, transactions and timed waits are not logged. Where CPUID can fault they are hidden, as are AMD's numbers for the core. A program that uses one without asking can still be failed by a crash.

**Tests.** `tests/cases/programs/fftw-job-dies-with-its-node.py`, and `readings_of_the_counter_are_replayed_even_in_generated_code_that_has_moved`.
