//! Generated values of types that use all of serde's data model and attributes must arrive unchanged.

use super::{decode_checked, encode, encode_checked};
use proptest::prelude::*;
use proptest_derive::Arbitrary;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::IpAddr;

fn pass<T: Serialize + DeserializeOwned>(value: &T) -> Result<T, crate::Error> {
    decode_checked(&encode_checked(value, Vec::new())?)
}

macro_rules! generated {
    ($($item:item)*) => {$(#[derive(Arbitrary, Debug, Deserialize, PartialEq, Serialize)] $item)*};
}

/// A float that is often a NaN, and is compared by its bits.
macro_rules! float {
    ($name:ident($float:ident, $bits:ty)) => {
        #[derive(Debug, Deserialize, Serialize)]
        struct $name($float);

        impl PartialEq for $name {
            fn eq(&self, other: &Self) -> bool {
                self.0.to_bits() == other.0.to_bits()
            }
        }

        impl Arbitrary for $name {
            type Parameters = ();
            type Strategy = BoxedStrategy<Self>;

            fn arbitrary_with((): ()) -> Self::Strategy {
                let exponent = prop_oneof![Just(0), Just($float::INFINITY.to_bits())];
                (any::<$bits>(), exponent).prop_map(|(a, b)| Self($float::from_bits(a | b))).boxed()
            }
        }
    };
}

float!(Single(f32, u32));
float!(Double(f64, u64));

generated! {
    struct Marker;

    struct Pair(Option<Marker>, i16);

    #[serde(rename_all = "kebab-case")]
    enum Operation {
        #[serde(skip)]
        #[proptest(skip)]
        Custom,
        Add(u32, u32),
        Multiply(u32, u32),
        #[serde(rename = "stop")]
        Halt,
        Wrap(Option<()>),
        Shift { by: i8 },
        NoFields {},
        NoItems(),
    }

    struct Leaf {
        #[serde(skip)]
        #[proptest(value = 0)]
        cache: u32,
        #[serde(default, skip_serializing)]
        #[proptest(value = 0)]
        unwritten: u32,
        #[serde(skip_deserializing, default = "halt")]
        #[proptest(value = "halt()")]
        unread: Operation,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        limit: Option<Option<u8>>,
        nested: Option<Option<Option<()>>>,
        integers: (u8, u16, u32, u64, i8, i16, i32, i64),
        floats: (Single, Double, Vec<Single>, Vec<Double>),
        bytes: (Vec<u8>, [u8; 32], std::ffi::CString),
        text: (char, String, IpAddr),
        mixed: Vec<Number>,
        by_pair: BTreeMap<(i8, Option<bool>), Pair>,
        operations: Vec<Result<Operation, Marker>>,
    }

    enum Number {
        Byte(u8),
        Real(Double),
        Maybe(Option<u8>),
    }

    #[serde(tag = "kind")]
    enum Internal {
        Empty,
        Whole(Box<Leaf>),
        Part { operation: Operation },
    }

    #[serde(tag = "kind", content = "contents")]
    enum Adjacent {
        Empty,
        Pair(u8, Option<()>),
        Whole(Box<Leaf>),
    }

    #[serde(untagged)]
    enum Untagged {
        Text(String),
        Tagged(Internal),
        Empty,
    }
}

fn halt() -> Operation {
    Operation::Halt
}

macro_rules! arrive_unchanged {
    ($($test:ident: $type:ty,)*) => {
        proptest! {$(
            #[test]
            fn $test(value in any::<$type>()) {
                prop_assert_eq!(pass(&value), Ok(value));
            }
        )*}
    };
}

arrive_unchanged! {
    structs_with_skipped_parts_arrive_unchanged: Leaf,
    wide_integers_arrive_unchanged: (u128, i128, BTreeMap<i128, Option<u128>>),
    internally_tagged_enums_arrive_unchanged: Internal,
    adjacently_tagged_enums_arrive_unchanged: Adjacent,
    untagged_enums_arrive_unchanged: Untagged,
    the_order_of_a_hash_table_is_no_change: (HashMap<Option<u8>, Number>, HashSet<Option<u8>>),
}

#[test]
fn integers_at_the_edge_of_each_width_arrive_unchanged() {
    generated! {
        #[serde(tag = "kind")]
        enum Buffered {
            Both { both: (u64, i64) },
        }
    }
    for edge in (0..128).flat_map(|bit| [1i128 << bit, (1i128 << bit).wrapping_sub(1)]) {
        for n in [edge, !edge] {
            let value =
                (n, n as u128, n as i64, n as i8, Buffered::Both { both: (n as u64, n as i64) });
            assert_eq!(pass(&value), Ok(value));
        }
    }
}

#[test]
fn a_value_may_be_as_deep_as_the_stack_allows() {
    #[derive(Deserialize, PartialEq, Serialize)]
    struct List(Vec<List>);

    let check = || {
        let list = (0..100_000).fold(List(Vec::new()), |rest, _| List(vec![rest]));
        assert!(pass(&list) == Ok(list));
    };
    std::thread::Builder::new().stack_size(256 << 20).spawn(check).unwrap().join().unwrap();
}

#[test]
fn long_vectors_of_bytes_and_floats_take_no_more_room_than_in_memory() {
    fn overhead<T: Serialize + Clone>(number: T) -> usize {
        encode(&vec![number; 100_000], Vec::new()).unwrap().len() - 100_000 * size_of::<T>()
    }
    assert_eq!([overhead(200u8), overhead(0.1f32), overhead(0.1f64)], [15; 3]);
}

#[test]
fn what_cannot_arrive_unchanged_is_an_error() {
    #[derive(Debug, Deserialize, Serialize)]
    #[allow(dead_code)]
    struct Shifted(#[serde(default, skip_serializing)] u32, #[serde(default)] u32);

    assert!(pass(&Shifted(0, 7)).unwrap_err().to_string().contains("name its fields"));
    assert!(pass(&Operation::Custom).unwrap_err().to_string().contains("Custom"));
}

/// Sends each value of an untagged enum. The first must arrive, and the second must be refused wherever it is.
macro_rules! ambiguous {
    ($($test:ident: $variants:tt $sound:expr, $changed:expr;)*) => {$(
        #[test]
        fn $test() {
            #[derive(Debug, Deserialize, PartialEq, Serialize)]
            #[serde(untagged)]
            enum Either $variants

            #[derive(Debug, Deserialize, PartialEq, Serialize)]
            #[serde(tag = "kind")]
            enum Buffered {
                Holds { value: Either },
            }

            use Either::{A, B};
            assert_eq!(pass(&$sound), Ok($sound));
            assert!(pass(&$changed).unwrap_err().to_string().contains("untagged"));
            assert!(pass(&vec![$changed]).unwrap_err().to_string().contains("untagged"));
            assert!(pass(&Buffered::Holds { value: $changed }).is_err());
        }
    )*};
}

generated! {
    struct Metres(u32);

    struct Feet(u32);

    #[serde(untagged)]
    enum Twins {
        Add(u32, u32),
        Multiply(u32, u32),
    }
}

ambiguous! {
    a_wide_integer_never_becomes_a_narrow_one: { A(u8), B(u64) } A(5), B(5);
    an_integer_never_becomes_a_float: { A(f64), B(u64) } A(0.5), B(u64::MAX);
    a_double_never_becomes_a_single: { A(f32), B(f64) } A(0.1), B(0.1);
    a_newtype_never_becomes_another: { A(Metres), B(Feet) } A(Metres(3)), B(Feet(3));
    a_variant_never_loses_a_field: { A { x: u8 }, B { x: u8, y: u8 } } A { x: 1 }, B { x: 1, y: 2 };
    a_list_never_becomes_a_set: { A(HashSet<u8>), B(Vec<u8>) } A((0..99).collect()), B(vec![2, 1]);
    an_empty_list_keeps_its_type: { A(Vec<u8>), B(Vec<String>) } A(vec![]), B(vec![]);
    a_unit_never_becomes_none: { A(Option<u8>), B } A(None), B;
}

#[test]
fn an_outermost_enum_never_becomes_a_variant_that_is_written_alike() {
    assert_eq!(pass(&Twins::Add(6, 7)), Ok(Twins::Add(6, 7)));
    assert!(pass(&Twins::Multiply(6, 7)).unwrap_err().to_string().contains("untagged"));
}

#[test]
fn a_nested_enum_never_becomes_a_variant_that_is_written_alike() {
    generated! {
        #[serde(untagged, expecting = "a direction")]
        enum Step {
            Up { by: u8 },
            Down { by: u8 },
        }

        #[serde(untagged)]
        enum Outer {
            Inner(Twins),
            Field { step: Step },
        }

        #[serde(tag = "kind")]
        enum Buffered {
            Plain { by: u8 },
            Whole(Step),
            Field { step: Step },
            Held { by: Option<Twins> },
        }
    }
    fn is_refused<T: Serialize + DeserializeOwned>(value: T) -> bool {
        pass(&value).is_err_and(|error| error.to_string().contains("give that enum a tag"))
    }
    let (twin, down) = (|| Twins::Multiply(6, 7), || Step::Down { by: 1 });
    assert!(is_refused([twin()]));
    assert!(is_refused(Box::new(twin())));
    assert!(is_refused(BTreeMap::from([(1, Some(twin()))])));
    assert!(is_refused(Outer::Inner(twin())));
    assert!(is_refused(Outer::Field { step: down() }));
    for hidden in [
        Buffered::Whole(down()),
        Buffered::Field { step: down() },
        Buffered::Held { by: Some(twin()) },
    ] {
        let mut values = vec![Buffered::Plain { by: 1 }];
        assert_eq!(pass(&values).as_ref(), Ok(&values));
        values.push(hidden);
        assert!(is_refused(values));
    }
}

#[test]
fn a_long_tuple_may_mix_packed_numbers_with_others() {
    let value = (1u8, 2u8, 0.5f64, 3u8, Some(4u8), 0.5f32, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16u8);
    assert_eq!(encode(&pass(&value).unwrap(), Vec::new()), encode(&value, Vec::new()));
}

#[test]
#[allow(unreachable_patterns)]
fn a_part_never_becomes_another_of_the_same_name() {
    generated! {
        enum Step {
            #[serde(alias = "Down")]
            Up(u8),
            Down(u8),
            #[serde(rename = "stop")]
            Pause,
            #[serde(rename = "stop")]
            End,
        }

        struct Bounds {
            #[serde(alias = "most", skip_serializing_if = "Option::is_none")]
            least: Option<u8>,
            most: Option<u8>,
        }

        struct Options {
            #[serde(skip_serializing_if = "Option::is_none")]
            limit: Option<u8>,
            #[serde(flatten)]
            others: BTreeMap<String, u8>,
        }
    }
    assert_eq!(pass(&[Step::Up(1), Step::Pause]), Ok([Step::Up(1), Step::Pause]));
    let others = BTreeMap::from([("limit".into(), 5)]);
    let refused = [
        pass(&[Step::Down(1)]).is_err(),
        pass(&[Step::End]).is_err(),
        pass(&Bounds { least: None, most: Some(5) }).is_err(),
        pass(&Options { limit: None, others }).is_err(),
    ];
    assert_eq!(refused, [true; 4]);
}
