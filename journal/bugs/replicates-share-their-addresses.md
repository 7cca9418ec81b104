# Replicates that seeded from an address drew the same numbers

**How it showed.** Sixteen ranks of eight jobs printed the same low half for the address of a local, of `main` and of a heap block.

**Found by.** A reading of the documents.

**Cause.** Homes were given out lowest first, aligned to gigabytes, and laid out alike.

**Fix.** A home's place follows from the job's id. In new jobs all that lies in it is shifted by pages drawn from the job's seed, and the stack by up to a page more. The shift is read back from the stack's end, so nothing new is stored.
In the low half that gives 15 bits for code and `brk`, 23 for the stack, and 7 for mappings, which keep their alignment to huge pages. The high half has 11.

**Test.** `tests/cases/programs/replicates-share-their-addresses.py`.

**Cost.** A thirty-second of each home is not used.
