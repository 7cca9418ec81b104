# An empty member stretched an MPI datatype

**Found by.** An independent test. The padding and the range were found by reading.

**How it showed.** A send of two records took the second from the wrong place, with status 0.

**Cause.** `Datatype::of`, which every constructor uses, took its bounds from those of its parts. The standard takes them from the data, unless the program has set some. So an empty part's place counted, and so did a part's padding:
`{char at 0, {char at 1, double at 8} at 0}` had an extent of 24, for 16.

**Fix.** Parts with no data and no bounds of their own are left out.
Taking the bounds from the data alone, as the standard's letter has it, was tried and undone. An independent test showed that it differed from Open MPI on 12 of 6,000 random types, where the old code differed on none,
and that an array of nested C structs then arrived with zeros. So a member's padding still counts.
`MPI_Group_range_incl` rounded towards zero, so `(0, -1, 2)` held a rank. It now rounds down. The library is linked into a program, so running jobs are unchanged. It costs nothing.

**Test.** `tests/cases/mail/empty-member-stretches-a-type.py`, and `nested-records-lose-their-padding.py` beside it.
