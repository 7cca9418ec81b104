# Lines that ranks printed were torn

**How it showed.** Four ranks printed with plain `printf`. One line in every 4 KiB had other ranks' output in its middle, sometimes inside a number, and the status was 0.

**Found by.** An independent tester.

**Cause.** The C library writes to a pipe in blocks that end in the middle of a line. A worker holds such a tail for only 250 ms, and the client printed records as they came.

**Fix.** The client merges threads' output a whole line at a time (`client/src/lines.rs`). A job of one rank is still shown at once, until another of its threads writes.

Its children could still tear a line that was shown in part, until [a later fix](children-tear-a-lone-ranks-line.md).

**Test.** `tests/cases/mpi/printed-lines-are-torn.py`, and the tests in `lines.rs`.

**Cost.** In a job of several threads, an unfinished line shows only when it ends, passes 1 MiB, or the job ends. No format changed.
