# A tagged enum had a large message read hundreds of times

**How it showed.** An argument of 16 MiB beside twenty variants of a `#[serde(tag)]` enum was decoded 484 times, which took 46 s.

**Found by.** An independent tester of the SDK.

**Cause.** The search for variants that are written alike read the whole message for each pair of variants.

**Fix.** A trial leaves out most of any list of over 1,024 items. If the type refuses that, or panics at it, the trial is made with the whole value.

**Test.** `a_long_list_is_not_read_again_for_each_variant_beside_it` and `a_list_that_checks_its_length_hides_no_twin`.

**Cost.** The panic hook is set aside during such a reading. Long maps and texts, types that check their lengths, and programs built with `panic = "abort"` are as slow as before.
