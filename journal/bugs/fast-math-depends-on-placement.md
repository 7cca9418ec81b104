# A `-ffast-math` program's answer depended on where it ran

**How it showed.** A hash of `rcpss` and `rsqrtss` results differed between an Intel machine and an AMD one, and a job could run on both unless its user gave `--one-cpu-kind`.

**Found by.** [A run across two vendors](../fleet.md#two-kinds-of-processor).

**Cause.** No mask of CPUID hides those instructions, and nothing looked for them.

**Fix.** If the cluster's processors differ, the client searches the code of every ELF file that it sends, and asks for one kind if it finds any. Chance matches are ruled out by decoding the 256 bytes before each.
Keeping every job to one vendor was not built, since it would take nodes from the many that need no such thing.

**Test.** `a_program_built_with_fast_math_keeps_to_one_kind_unasked`, with nodes that only declare different processors.

**Cost.** Such a job has fewer nodes, even if it never runs that code. On a mixed cluster `run` reads all shipped code once more. Code that a job compiles, unpacks or fetches is not seen.
