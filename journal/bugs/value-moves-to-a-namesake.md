# A value moved to a namesake, or was excused by one

**How it showed.** A flattened struct's `timeout: Some(5)` arrived in the outer struct's `timeout`. A `skip_deserializing` field kept every field of that name from being checked. Two variants with each other's names changed places in a list.

**Found by.** An independent tester of the SDK.

**Cause.** The check compared encodings, in which a flattened field has only its name. It ignored unread fields by name alone, and ignored order everywhere.

**Fix.** The hash of types now has the line that wrote each flattened field, and its offset in its struct. A field's name carries a hash of its struct's. Order counts once two variants are seen to be read in the other order.
Counting order always was not built, since a hash table is often written as a vector.

**Test.** In `crates/sdk/src/encode/nestings.rs`: `a_field_never_moves_to_a_flattened_namesake`, `an_unread_field_excuses_no_namesake` and `variants_with_each_others_names_never_change_places`.

**Cost.** Each name takes up to three more bytes, once in a message. A struct behind a pointer has no offsets, so there two flattened siblings can still be confused.
