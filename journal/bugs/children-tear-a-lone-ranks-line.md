# Children's output tore a line of a job's only rank

**How it showed.** A rank printed a little over 4 KiB with `printf`, and then joined a child that printed 2 MB. The child's lines came in the middle of one of the rank's.

**Found by.** An independent tester.

**Cause.** A lone rank is shown at once, so half of its line was out when the child began. The child's lines waited for the rest in the client's memory, and were let out when they passed 1 MiB.

**Fix.** They wait however many they are, in a temporary file that has no name (`client/src/spool.rs`). If that cannot be written, they stay in memory. A carriage return ends the rank's line, as it does any other.
Holding back a lone rank's unfinished line would have changed the order of its standard output and error, and the client cannot tell whether a program will spawn.

**Test.** `tests/cases/programs/children-tear-a-lone-ranks-line.py`, and the tests in `lines.rs` and `spool.rs`.

**Cost.** If the rank never ends that line, its children's output shows only when the job ends, where it came once for each MiB. `--label` and `--thread` show it at once. The client needs that much room in its temporary folder. Nothing was measured.
