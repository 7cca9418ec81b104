# How the SDK encodes values

**Problem.** The SDK used postcard, which knows fields and variants by position. After a `#[serde(skip)]` variant, `Add(6, 7)` arrived as `Multiply(6, 7)`, with no error.
An independent audit found that, after [two](bugs/skipped-field-changes-a-value.md) [patches](bugs/one-sided-field-changes-a-value.md) of the same kind. An encoding with names was needed, which also keeps every value that postcard kept.

**Options.** Each was given 14 awkward values, and timed on one thread of a busy machine, as the best of three. Figures are bytes, and nanoseconds to write + read, for each element.
The struct has four floats, an integer and a short string. Runs differed by a factor of two, and postcard's writing of bytes by ten.

| encoding | silently changes | refuses | `Vec<u8>` | `Vec<f64>` | `Vec` of structs | one struct |
|---|---|---|---|---|---|---|
| postcard | skipped variants | one-sided skips, `flatten`, all tagging | 1.0; 0.4 + 4.5 | 8; 1.1 + 1.4 | 41; 11 + 103 | 41; 114 + 37 |
| ciborium | `Some(None)`, `Some(())`, NaN bits | `IpAddr` in a tagged enum | 1.9; 9 + 36 | 9; 12 + 18 | 71; 122 + 536 | 71; 195 + 332 |
| rmp-serde | `Some(None)`, `Some(())` | the same | 1.5; 3.3 + 4.4 | 9; 2.7 + 3.3 | 71; 61 + 168 | 71; 183 + 69 |
| serde-brief | `Some(None)`, `Some(())` | the same | 2.5; 1.0 + 3.5 | 9; 1.0 + 2.2 | 77; 29 + 137 | 77; 160 + 78 |
| pot | `Some(None)` | our flattened, untagged and tagged values | 2.0; 0.8 + 15 | 9; 2.3 + 21 | 52; 39 + 322 | 75; 198 + 196 |
| RON | NaN bits | 128 bits, without a feature | 3.6; 19 + 100 | 20; 105 + 280 | 56; 442 + 1,478 | 55; 426 + 1,460 |
| serde_describe on postcard | nothing | our flattened, untagged and tagged values | 1.0; 36 + 2.4 | 8; 36 + 2.8 | 41; 771 + 129 | 98; 2,996 + 839 |
| **minicbor, with our own bridge to serde** | nothing | nothing | 1.0; 1.2 + 2.6 | 8; 1.7 + 1.9 | 58; 146 + 297 | 76; 112 + 209 |

All refuse a 128-bit integer in a tagged enum, since serde's own buffer has no place for one.

The first guess was that some library would do as it stood. None does. Wrapping rmp-serde was designed and not built: marking `Some` and packing bytes needs
a wrapper round every serialiser, deserialiser and visitor, which is as much code as the bridge, and its depth would still be limited to 65,535.

**Decision.** minicbor writes and reads the items, and `sdk/src/encode` maps serde onto them. A name is spelt once in each message, and long runs of bytes and floats are packed.
The cost is that a vector of small structs is about 40% larger and four times slower, and large integers take up to two bytes more.

**What the generated values found.** The first bridge could not read a packed `Vec<Newtype(f64)>`.

**A trap that names opened.** serde reads an untagged enum once for each variant. A `Sender` in a variant that then failed to fit would have given its weight back, and closed its channel early.
The first fix kept such senders aside and matched them by weight, but two senders can weigh the same, and a receiver then hung. So did one whose `Sender` was in a `skip_deserializing` field.
Now the weights travel in a list beside the value, and whatever no sender has taken goes back.

**Untagged enums.** serde reads one as the first variant that fits, and never tells a format which it was. postcard had refused them all, so names had brought a new silent change: `Whole(u64::MAX)` arrived as a rounded `Real`.

| option | verdict |
|---|---|
| Encode the result again, and compare the bytes | Not built. A hash table comes back in another order, and CBOR keeps no widths or type names. |
| Refuse every type that calls `deserialize_any` | The only complete answer. But an untagged enum inside a flattened field or an internally tagged enum cannot be seen, so those would be refused too. |
| Compare each enum's discriminant | `mem::discriminant` needs a sized type, and serde hands over parts as `?Sized`. It is used for the outermost value only. |
| **Send a hash of the value's types, and compare the result's** | Chosen. The receiver checks it only if `deserialize_any` was called. |

In nanoseconds to write + read each element, before and after, on a busy machine: bytes 1.6 + 2.4 and 2.3 + 2.3; `f64` 1.7 + 1.6 and 3.8 + 2.4; structs 174 + 366 and 199 + 355; untagged structs 194 + 586 and 183 + 813. A value takes 17 more bytes.

**Variants that are written alike,** such as `A(u32)` and `B(u32)`, still changed inside another value. The compiled `serialize` need not even read their discriminant, so no format can tell them apart.

| option | verdict |
|---|---|
| Compare the bytes of the value and of a decoded copy | Padding differs at random. |
| Refuse only enums whose variants read some part as the same type | Not built. By reading, it refuses five of our eight sound examples, and depends on the data. |
| **Refuse an untagged enum inside another value** | Chosen. The first release refused all of them, and `flatten` and tags go on working. |

To find one, even in serde's buffer, the receiver writes the value again with one part replaced by an item that no type takes, and reads that. Only an untagged enum tries it twice.
It does so once for each field of each type, and only if `deserialize_any` was called. After that, such a value costs one more encoding. A flattened variant that writes no field at all cannot be seen, just as a skipped field cannot.

A tuple struct that skips a field on one side is refused, if its lengths then differ.

**Two parts with one name.** An independent audit found that `alias`, `rename` and a flattened map's keys can make them, and one then arrived as the other.

| option | verdict |
|---|---|
| Check every value that has names, and hash its numbers too | Not built. Each struct would be encoded twice, and a `deserialize_with` that changes a value on purpose would be refused, though the first release took it. |
| **Check only where the reader's list of names repeats one, or a struct is flattened** | Chosen, with each variant's number in the hash. A one-sided `rename` repeats no name, and serde shows a format no list for an internally tagged enum, so those two remain. |

[A later fix](bugs/value-arrives-as-another.md) closes those two, and finds most flattened variants that write no field.

**Comparing memory was then built,** for the flattened fields that write nothing. Inside a tagged enum, `Fast {}`, `Exact {}`, `None`, an empty struct and a struct of skipped options all gave the same 29 bytes.
Comparing the value's own bytes with a decoded copy's caught the two that change, and passed `Fast {}` and the empty struct. But it refused the sound struct of options in 1,000 tries of 1,000, since a `None` leaves bytes unset, and reading those is undefined. It was dropped.

**`flatten` is now refused.** Three rounds of probes had left two silent changes and one false refusal, all of them flattened fields. serde makes the same calls for
a flattened struct with no fields, a `None` of one and an untagged variant with none, so no format can tell them apart.

| option | verdict |
|---|---|
| More probes | Not built. The calls are equal, so there is nothing to find. |
| Refuse every type that calls `deserialize_any` | Not built. It would delete all the probes, but also refuse `tag = "kind"` enums and `serde_json::Value`, which have no known fault. |
| **Refuse `serialize_map(None)`, which every derived `flatten` calls** | Chosen. The sender hears of it at once, at any depth. The five questions about flattened maps go. |

It costs programs that flatten soundly one edit, and a hand-written `Serialize` must give its map's length. Reading the rest showed one more change: an untagged enum whose twin has
`skip_deserializing` refuses the poison only once, and so passed. Any verdict of an enum inside a value now refuses it.

An independent test then found two more. A field that `skip_serializing_if` left out arrived as its struct's default, so such a value is now written again and compared, which doubles its cost.
And an enum directly inside a tagged one writes its variant as a key, where no probe looked for twins.

**Tests.** `crates/sdk/src/encode/tests.rs` and `nestings.rs`, and `tests/cases/mpi/skipped-variant-becomes-the-next.py`.
