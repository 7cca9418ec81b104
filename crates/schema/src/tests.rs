// These types are only ever traced.
#![allow(dead_code)]

use super::*;
use serde::Deserialize;

macro_rules! types {
    ($($item:item)*) => {$(#[derive(Deserialize)] $item)*};
}

types! {
    struct Id(u32);
    enum Need { Memory, Quota, Both { first: Option<Box<Need>>, rest: Vec<Result<Id, Range>> } }
    struct Range { start: u64, end: u64 }
    struct Stored { id: Id, needs: BTreeMap<String, Need>, range: Range }
}

/// What is wrong with reading a released `Old` as a `New`.
fn faults<Old: DeserializeOwned, New: DeserializeOwned>() -> String {
    let released = Format::default().root::<Old>("it").schema.to_string();
    let released = serde_json::from_str(&released).unwrap();
    Format::default().extensible::<New>("it").faults(&released).join("; ")
}

#[test]
fn names_and_grouping_do_not_count() {
    types!(
        struct Flat {
            number: u32,
            wants: Vec<(String, Need)>,
            bounds: [u64; 2],
        }
    );
    assert_eq!(faults::<Stored, Flat>(), "");
    assert_eq!(faults::<Flat, Stored>(), "");
}

#[test]
fn a_variant_may_be_added_only_at_the_end() {
    types! {
        enum Old { A, B }
        enum Last { A, B, C(u8) }
        enum First { C, A, B }
    }
    assert_eq!(faults::<Vec<Old>, Vec<Last>>(), "");
    assert_eq!(faults::<Vec<Old>, Vec<First>>(), "it[]::A has moved");
    assert_eq!(faults::<Last, Old>(), "it::C is gone");
}

#[test]
fn a_field_may_be_added_only_last_in_the_outermost_struct_and_with_a_default() {
    types! {
        struct Longer { start: u64, end: u64, #[serde(default)] step: u64 }
        struct NoDefault { start: u64, end: u64, step: u64 }
        struct Outer<T> { inner: T }
    }
    assert_eq!(faults::<Range, Longer>(), "");
    assert!(faults::<Range, NoDefault>().contains("#[serde(default)]"));
    assert!(faults::<Outer<Range>, Outer<Longer>>().contains("outermost"));
    assert!(faults::<Vec<Range>, Vec<Longer>>().starts_with("it[].step is new"));
    assert_eq!(faults::<Longer, Range>(), "it.step is gone");
}

#[test]
fn fields_of_one_type_may_not_trade_places() {
    types!(
        struct Swapped {
            end: u64,
            start: u64,
        }
    );
    assert_eq!(faults::<Range, Swapped>(), "it.start has moved");
}

#[test]
fn a_change_is_found_behind_the_last_variants_of_nested_enums() {
    type Deep<T> = Result<Need, Result<(), Option<Result<Id, T>>>>;
    let found = faults::<Deep<u32>, Deep<i32>>();
    assert_eq!(found, r#"it::Err::Err::Some::Err was "u32", and is "i32""#);
}
