# On machines that differ, glibc's loader overran small stacks

**Found by.** An independent test. The fault after a move was found by reading.

**How it showed.** Coroutines with stacks of 16 KiB, of which they natively use under 5, gave a wrong sum with status 0.

**Cause.** The imaginary processor said that XSAVE needs 16 KiB, and had no `xsavec`. The loader takes that much stack as it binds each function.
It also saves every component that the *real* processor has, so a thread that moved to an older machine meanwhile would fault in `xrstor`.

| option | stack for a binding | verdict |
|---|---|---|
| say 2,696 bytes, which AVX-512 needs | 2.7 KiB | The first guess. But, from memory of its source, newer glibc saves AMX's tiles for TLS descriptors in an area of that size, and a real processor would write 11,008 bytes there. |
| say 11,008 | 11 KiB | It only moves the limit. |
| hide XSAVE from glibc | 0.6 KiB | `fxsave` loses the upper halves of arguments. |
| offer `xsavec`, and answer what a processor refuses | 2.5 KiB | Chosen. It is what native programs get. |

**Fix.** From behaviour V4, levels 3 and 4 have `xsavec`, and CPUID gives the size of every component that a real processor may save. Haswell and Broadwell lack the instruction, so the worker answers it there.
When `xrstor` faults on an area that names components beyond the job's level, the worker takes them out and lets it try again. That needs no level of behaviour, since only a fault changes.
At level 3 the registers of AVX-512 are cleared by `xrstor`, so that `xsavec` leaves them out, whatever interrupts have come.

**Cost.** At level 3 on a machine with AVX-512, a call at the gate took 0.49 to 0.54 µs on a crowded host, where it had taken 0.30 to 0.40. A machine without `xsavec` takes a signal for each function that is bound.

**Test.** `tests/cases/work/unlike-machines-overrun-small-stacks.py`, which forges a foreign component, and the unit tests of `cpu/xsave.rs` and `cpu/instruction.rs`.
No machine without `xsavec` was at hand. Its answer was tried once, at both levels and on stack that had yet to grow, in a build that took the illegal `lock xsavec` for it.
