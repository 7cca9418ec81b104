# The Rust SDK delivered another value than was sent

**How it showed.** `(7, AtMost(30))` arrived as `(7, AtLeast(30))`, and sixteen untagged doubles as singles. One-sided renames swapped fields and variants, as did two tagged variants of one name, and flattened variants with no field.

**Found by.** An independent tester of the core. The last three were known.

**Cause.** A tuple's name was cut so that it passed for the outermost enum's. Packed numbers skipped the check. The check compared types and never contents, and the probe could replace only parts that were written.

**Fix.**
- A name travels with its place in its type. Unless each part is read in that place, the value is written again, and its contents are compared.
- An untagged enum is excused only if the outermost type has an enum's discriminant, as well as its name. A wrong name can now only refuse.
- serde takes a variant's number for its tag, so the probe tries each number, and refuses a value that two variants would write.
- The probe adds a key to a flattened struct, which every variant of an untagged enum refuses.
- serde's buffer does not pass that key on. So there a struct is refused if its flattened fields wrote nothing, and no empty map or `None` explains that. A repeated key tells its own fields from flattened ones.

**Test.** `crates/sdk/src/encode/nestings.rs`, `tests/cases/core/untagged-enum-in-a-tuple-changes.py` and `long-list-of-untagged-numbers-changes.py`.

**Cost.** A byte for each name, and four for a skipped field. Structs with aliases or one-sided skips are encoded twice. A value that is compared is refused if it does not write the same again. That includes a `skip_deserializing` field which loses a value inside serde's buffer, where that cannot be told from a rename. In the buffer, so is a struct whose only flattened field is a sound struct with every field left out.

**What failed.** Comparing every value was not built, since it would refuse plain structs that write a hash table as text. serde still hands over parts as `?Sized`, so inner discriminants cannot be read. The first version of the generated test was narrowed to leave serde's buffer out, which hid a wrong answer.

Two kinds of value still change, and `known_issue_a_flattened_field_that_writes_nothing_never_changes` shows them. A flattened `None` becomes `Some` if the struct needs no field. In the buffer, a flattened variant with no field changes if another flattened field of its map writes something. For both, serde makes exactly the calls that it makes for a sound struct, so only refusing every such struct would be safe. That was not built, since `flatten` in a tagged enum is common, and arrives rightly. Looking for bytes that no written part explains was designed and dropped, because a discriminant cannot be told from padding, or from another variant's room.
