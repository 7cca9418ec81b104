# A crash failed a program that wrote unset bytes

**How it showed.** A dynamic program printed records whose ends were whatever its stack held. Its replay printed other bytes.

**Found by.** An independent tester of the core.

**Cause.** The loader saves the vector registers on the stack with `xsavec`. That may leave out a component that is all zeros, and whether it does depends on interrupts.

**Fix.** Whenever the worker clears a thread's vector registers, it sets all bits of `xmm15`, and of `xmm31` and `k7` if the job sees AVX-512. Those components are then in use until the program clears these very registers.

**Test.** `tests/cases/core/crash-fails-a-program-that-writes-unset-bytes.py`.

**Cost.** Up to eight instructions for each call at the gate.

**What failed.** Marking the components as in use while they hold zeros. On an AMD EPYC, `xsavec` still left them out after such an `xrstor`, 1,000 times of 1,000. The upper halves of the wide registers are not marked, since that slows SSE code and `vzeroupper` undoes it.
