# The Rust SDK changed a value that had a skipped field

**How it showed.** A child's argument had a field with serde's `skip_serializing_if`. The child got other values in its later fields, and returned 24 where 4321 is right.

**Found by.** An independent tester.

**Cause.** postcard knows fields only by position, and lets one be left out without a word.

**Fix.** The sender notices a skipped field at any depth, and gives an error that names it (`sdk/src/encode.rs`). That ends the wrong answer, but such a value still cannot be sent, and `spawn` now says so.
The usual formats that name their fields, CBOR and MessagePack, would have brought a wrong answer of their own, since they read `Some(None)` back as `None`.

**Test.** `tests/cases/mpi/skipped-field-changes-a-value.py`, and a unit test beside the fix.

**Cost.** The format is unchanged. Nothing was measured.
