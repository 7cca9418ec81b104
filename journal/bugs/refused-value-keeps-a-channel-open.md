# A spawn whose argument could not be encoded kept a channel open

**How it showed.** An argument had a `Sender` and a skipped field. `spawn` gave an error, and the receiver then waited for ever.

**Found by.** An independent tester.

**Cause.** Serialising a sender clones it. A refused spawn dropped those clones by decoding its message, which cannot be done if the encoding is what failed. [A fix](skipped-field-changes-a-value.md) had made that more likely.

**Fix.** `spawn` notes the clones as they are made, and drops them after any error.

**Test.** `tests/cases/mpi/refused-value-keeps-a-channel-open.py`.

**Cost.** None is known.
