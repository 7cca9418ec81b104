# Some MPI calls gave numbers that the standard rules out

**How it showed.** `MPI_Get_elements` counted a pair as one element. `MPI_Pack_size` and `MPI_Get_count` wrapped past 2 GiB, and `MPI_Reduce_scatter` added up its counts in 32 bits. A receive overwrote `MPI_ERROR`. Synonyms such as `MPI_LONG_LONG` and `MPI_LONG_LONG_INT` differed.

**Found by.** The independent audit of effc595, which came before these fixes.

**Cause.** Each was a small slip in `crates/mpi`.

**Fix.** Counts that do not fit are `MPI_UNDEFINED`, sums are 64 bits wide, a pair counts twice, synonyms are equal, and only an empty status sets `MPI_ERROR`.

**Test.** `tests/cases/mpi/wrong-counts.py`. It leaves out the two calls that need gigabytes to show.

**Cost.** None.
