# The extent of an MPI datatype with misaligned displacements was not padded

**How it showed.** `MPI_Type_create_hvector` of two `int`s with a stride of 5 bytes had an extent of 9, where Open MPI gives 12. So a send of two such elements
silently read other bytes. `MPI_Type_create_hindexed`, and types that were built on either, did the same.

**Found by.** An independent tester.

**Cause.** Only `MPI_Type_create_struct` padded its extent. The standard defines the extent of any type map as rounded up to its alignment, unless the program has set its bounds.

**Fix.** Every constructor pads.

**Test.** `tests/cases/mpi/misaligned-types-are-not-padded.py`, whose answers are Open MPI's.

**Cost.** None is expected, and none was measured. A program must be built again to get the fix.
