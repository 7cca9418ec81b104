# Wild pointers and huge frames did not fault

**How it showed.** A frame of 1.2 GiB, built without probes, overwrote the next rank's heap, and the job succeeded. A program that read memory which it had unmapped got zeros, where natively it dies.

**Found by.** The independent audit of effc595, and a reading of the documents.

**Cause.** Threads' homes were packed side by side, with one's mappings just below the next one's stack. And a whole extent was one writable mapping, to spare the process's mappings.

**Fix.** Homes are scattered over the top 16 TiB by the golden section, so two ranks lie terabytes apart, and 256 at least 8 GiB. The bound on fragmentation never needed that part.
In new jobs, free addresses are given no access before the thread runs again. These fences are kept in one list for the worker, which drops them all once its threads need a third of the mappings. So a node holds as many threads as before.

**Test.** `tests/cases/programs/huge-frame-without-probes.py` and `wild-pointers-fault.py`.

**Cost.** Mapping, touching and unmapping 64 KiB takes 23 µs, up from 13. Each thread of a job of over 2,000 has a page of tables more.

**What is left.** A pointer that holds the very address of another rank's memory still reaches it, and a worker keeps at most 8,000 fences. [A later entry](../limits-of-programs.md) has what became of both.
Only a process for each thread, or protection keys, could stop the first, and the test machines have no keys. Guard markers (`MADV_GUARD_INSTALL`) take no mappings, but a trial over one home of 7 GiB took 89 ms and 14 MiB of page tables.

The campaigns used to find leaked addresses as gaps between homes, which scattered homes always have. In their build, and in debug builds, the directory now checks at each job's end that it has reserved exactly what living threads list.
