# A job that was denied AVX-512 chose code for it

**Found by.** An independent test.

**How it showed.** On machines that differ, gcc's `target("arch=skylake-avx512")` version of a function was chosen at level 3. It is an illegal instruction on the older machine.

**Cause.** gcc goes by the processor's model alone, and the imaginary one was a Skylake server at every level.

**Fix.** From behaviour V4 the model is the oldest of its level: Prescott, Nehalem, Haswell or a Skylake server. An unknown model would have been as safe, but libraries that go by the model would fall back to their slowest code. It costs nothing.

**Test.** `tests/cases/work/unlike-machines-choose-avx512-code.py`.
