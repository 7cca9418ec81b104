# A large Go program crashed as it started

**How it showed.** rclone died in a package's `init`, always at the same instruction, while it walked a map whose pointer lies in its `.bss`.

**Found by.** An independent tester of programs.

**Wrong guess.** The loader. The file is position-independent, based at 0x400000, and has a segment after its `.bss`. But the address that faulted was 1, which is -1 plus 2,
and that -1 came from a field that the caller had just cleared with `movups %xmm15`. Turning off Go's preemption, its collector and AVX changed nothing.

**Cause.** Go keeps zero in `xmm15`. The worker's vDSO calls the gate, which clears the vector registers and [sets all bits of `xmm15`](crash-fails-a-program-that-writes-unset-bytes.md).
C's convention allows that. But Linux's vDSO touches no vector register, and Go counts on it. From then until it next reset the register, Go wrote ones wherever it meant zeros.
A crash was the lucky outcome.

**Fix.** A call of the vDSO keeps `xmm0` to `xmm15`.

| the vDSO keeps | `clock_gettime`, in µs of CPU, on a crowded host |
|---|---|
| nothing, as in 0.3.0 | 0.27 to 0.36 |
| every vector register, by `xsave` and `xrstor` | 0.44 to 0.59 |
| the sixteen SSE registers, by plain moves | 0.39 to 0.45, in a less optimised build in which the row above took 0.45 to 0.56 |

Marking another register would have cost nothing, and only moved the trap. Upper halves and AVX-512's registers are still cleared. No runtime that was tried keeps anything there across a call.

[Since then](go-counts-from-minus-one.md) it keeps them all.

**The loader was checked all the same.** 2,336 ELF files in `/usr/bin` and two conda environments have 15 kinds of layout. A kind is the order of the segments, what each allows, whether it has a gap or a shared page
before it, whether it ends in zeros, and the alignment. For each, and for twelve more that packers, `patchelf` and odd linker flags make, a file with those segments is filled with random bytes and a probe, which prints each page's hash and access.
It is run natively, as a job's static program, as shipped code and as a copy. 54 of those 81 starts differed:

| difference | layouts | effect |
|---|---|---|
| the rest of a segment's first or last page had zeros, and not the file's bytes | all 15 | none that was seen |
| a static program's code after its data could not be executed | 4 made up | it crashed |
| constants after data were writable | 1 made up | a store did not fault |
| headers past the first 256 KiB, where `patchelf` may put them | 1 made up | it was refused as corrupt |
| over 16 segments | 1 made up | it was refused, and still is; no real file had over 6 |

No byte inside a segment was wrong. The first four are fixed. The gaps between segments are not compared: they do not fault in a static program. Libraries are mapped by the program's own loader, through `mmap`, which other cases check.

**Test.** `tests/cases/programs/large-go-program-crashes-at-start.py`, the corner `vdso-keeps-vectors` of `views-holes-and-limits-match-linux.py`, and `programs-are-loaded-as-on-linux.py`.
