# A pthread that waited by spinning hung its job

**How it showed.** An OpenMP loop with `ordered depend` hung, because libgomp waits for earlier iterations in a loop with no call. So did any program's own wait on an atomic.

**Found by.** A later independent audit.

**Cause.** A turn ended only at a call, or in glibc's spin lock, which was known by its bytes. A timer cannot end a turn, since a replay would end it elsewhere.

**Fix.** Now and then an interrupted fibre that has a rival is run one instruction at a time, with the processor's trap flag (`linux::spinning`). A small decoder says which memory each instruction can write, and refuses any that asks
the machine something, such as `rdtsc`. If the registers and that memory come back to where they were, the fibre is in a cycle that it can never leave by itself. It runs on to the lowest instruction that the cycle passes just once, and its turn ends there.
That state does not depend on when the interrupt came, so a replay switches in the same state, and nothing is logged.

**Tests.** `tests/cases/promises/openmp-wavefront-hangs.py`, and `tests/cases/programs/spin-waits.py`, which has six kinds of loop, with and without optimisation, and crashes their node.

**What was left.** A loop that counts its rounds, or works with no call until it is told to stop, never repeats a state. A loop with an instruction that the decoder does not know, such as
arithmetic on floating-point numbers, is not recognised either. Such loops are [now preempted](spin-that-counts.md).

**Cost.** A wait takes 2 ms or more to be noticed. A fibre that computes while another could run is traced for some hundredths of its time. The meaning of the record changed.
