# A field that was skipped on one side still changed a value

**How it showed.** With `skip_serializing`, `skip_deserializing`, or `skip_serializing_if` in a tuple struct, a child returned 24 or 7 where 4321 is right.

**Found by.** An independent tester.

**Cause.** serde tells a serialiser of none of these, so [the first fix](skipped-field-changes-a-value.md) did not see them. The reader ignored bytes that were left over.

**Fix.** Such bytes are an error, as missing ones already were. This is a check and not a proof: shifted fields that happen to end at the last byte would pass it. `spawn` says that a type must read back what it writes.

**Test.** `tests/cases/mpi/one-sided-field-changes-a-value.py`.

**Cost.** A type that skips the reading of its last field used to pass, if nothing followed it, and is now an error.
