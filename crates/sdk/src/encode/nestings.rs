//! Each awkward value is put in every container, and that in every other. It must never arrive as another value.

use super::{decode_checked, encode_checked};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::fmt::Debug;

trait Value: Clone + Debug + DeserializeOwned + PartialEq + Serialize + 'static {}
impl<T: Clone + Debug + DeserializeOwned + PartialEq + Serialize + 'static> Value for T {}

macro_rules! types {
    ($($item:item)*) => {$(#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)] $item)*};
}

mod wrapper {
    use super::*;

    types! {
        /// It has the name of an enum that it may hold.
        #[serde(transparent)]
        pub struct Limit<T>(pub T);

        pub struct Field<T> { pub inner: T }

        pub struct Flat<T> { #[serde(flatten)] pub flat: T }

        #[serde(tag = "kind")]
        pub enum Internal<T> { Empty, Holds { inner: T } }
    }
}

/// Calls `$check` on the value in each container.
macro_rules! in_each {
    ($check:ident($value:ident, $must_arrive:ident)) => {
        let it = || $value.clone();
        $check(it(), $must_arrive);
        $check((7u8, it()), $must_arrive);
        $check(Some(it()), $must_arrive);
        $check(vec![it(); 16], $must_arrive);
        $check(Cow::<T>::Owned(it()), $must_arrive);
        $check(wrapper::Limit(it()), $must_arrive);
        $check(wrapper::Field { inner: it() }, $must_arrive);
        $check(wrapper::Internal::Holds { inner: it() }, $must_arrive);
    };
}

fn check<T: Value>(value: T, must_arrive: bool) {
    match encode_checked(&value, Vec::new()).and_then(|bytes| decode_checked::<T>(&bytes)) {
        Ok(arrived) => assert_eq!(arrived, value),
        Err(error) => assert!(!must_arrive, "{value:?}: {error}"),
    }
}

fn nest<T: Value>(value: T, must_arrive: bool) {
    in_each!(check(value, must_arrive));
}

fn nest_twice<T: Value>(value: T, must_arrive: bool) {
    in_each!(nest(value, must_arrive));
}

#[test]
fn a_generic_untagged_enum_never_changes() {
    types! {
        #[serde(untagged)]
        enum Limit<T> { AtLeast(T), AtMost(T) }
    }
    check(Limit::AtLeast(30u8), true);
    nest_twice(Limit::AtMost(30u8), false);
}

#[test]
fn packed_numbers_never_change() {
    types! {
        #[serde(untagged)]
        enum Reading { Single(f32), Double(f64) }
    }
    nest(Reading::Double(16_777_217.25), false);
}

#[test]
fn a_variant_that_takes_anything_hides_no_twin() {
    types! {
        #[serde(untagged)]
        enum Open { Up(u32), Down(u32), #[serde(skip_serializing)] Other(IgnoredAny) }
    }
    check(Open::Up(1), true);
    nest(Open::Down(1), false);
}

#[test]
fn a_flattened_variant_with_no_field_never_changes() {
    types! {
        #[serde(untagged)]
        enum Mode { Fast {}, Exact {} }

        struct Task { name: String, #[serde(flatten)] mode: Mode }

        #[serde(tag = "kind")]
        enum Order { Whole(Task), Part { id: u8, #[serde(flatten)] mode: Box<Mode> } }

        #[serde(untagged)]
        enum Either { Number(u8), Task(Task) }
    }
    let task = || Task { name: "one".into(), mode: Mode::Exact {} };
    nest_twice(wrapper::Flat { flat: Mode::Exact {} }, false);
    nest(task(), false);
    check(wrapper::Flat { flat: task() }, false);
    nest(Order::Whole(task()), false);
    nest(Order::Part { id: 1, mode: Box::new(Mode::Exact {}) }, false);
    check(Either::Task(task()), false);
}

#[test]
fn a_flattened_field_is_refused_wherever_it_is() {
    types! {
        #[serde(untagged)]
        enum Mode { Fast {}, Exact {} }

        struct Empty {}

        struct Task { id: u8, #[serde(flatten)] mode: Mode }

        struct Both { #[serde(flatten)] mode: Mode, #[serde(flatten)] other: wrapper::Field<u8> }

        struct Limited { #[serde(skip_serializing_if = "Option::is_none")] limit: Option<u32>, id: u8 }

        struct Named { #[serde(skip_serializing_if = "Option::is_none")] limit: Option<u32>, name: u8 }

        struct Siblings { #[serde(flatten)] first: Limited, #[serde(flatten)] second: Named }

        enum External { Part { #[serde(flatten)] rest: Limited } }

        #[serde(tag = "kind", content = "contents")]
        enum Adjacent { Part { #[serde(flatten)] rest: Limited } }
    }
    fn is_refused<T: Value>(value: T, (): ()) {
        let error = encode_checked(&value, Vec::new()).expect_err("it flattens").to_string();
        assert!(error.contains("remove that attribute"), "{error}");
    }
    fn everywhere<T: Value>(value: T) {
        let nothing = ();
        in_each!(is_refused(value, nothing));
    }
    let rest = || Limited { limit: None, id: 1 };
    everywhere(Both { mode: Mode::Exact {}, other: wrapper::Field { inner: 1 } });
    everywhere(wrapper::Flat { flat: Task { id: 1, mode: Mode::Exact {} } });
    everywhere(wrapper::Flat { flat: None::<Empty> });
    everywhere(wrapper::Flat { flat: BTreeMap::<String, u8>::new() });
    everywhere(Siblings { first: rest(), second: Named { limit: Some(5), name: 2 } });
    everywhere(External::Part { rest: rest() });
    everywhere(Adjacent::Part { rest: rest() });
}

#[test]
fn an_untagged_variant_that_is_never_read_does_not_become_another() {
    types! {
        #[serde(untagged)]
        enum Step { Up(u8), #[serde(skip_deserializing)] Down(u8) }

        #[serde(untagged, expecting = "a side")]
        enum Side { Left(u8), #[serde(skip_deserializing)] Right(u8) }
    }
    nest(Step::Down(1), false);
    nest(Side::Right(1), false);
}

#[test]
fn an_unread_field_excuses_no_namesake() {
    types! {
        struct Limits { #[serde(rename(serialize = "maxSteps"))] max_steps: Option<u32> }

        struct Cache { #[serde(skip_deserializing)] limits: u8, key: u8 }

        struct Order { limits: Limits, cache: Cache }
    }
    let order =
        |max_steps| Order { limits: Limits { max_steps }, cache: Cache { limits: 0, key: 1 } };
    check(order(Some(9)), false);
    check(order(None), true);
}

#[test]
fn variants_with_each_others_names_never_change_places() {
    types! {
        enum Side { #[serde(rename(serialize = "Right"))] Left, #[serde(rename(serialize = "Left"))] Right }
    }
    check(vec![Side::Left, Side::Right], false);
}

#[test]
fn a_long_list_is_not_read_again_for_each_variant_beside_it() {
    thread_local!(static CELLS_READ: std::cell::Cell<usize> = const { std::cell::Cell::new(0) });
    types! {
        #[serde(from = "Vec<f64>")]
        struct Grid(Vec<f64>);

        #[serde(tag = "kind")]
        enum Step { A { by: u8 }, B { by: u8 }, C { by: u8 }, D { by: u8 } }
    }
    impl From<Vec<f64>> for Grid {
        fn from(cells: Vec<f64>) -> Self {
            CELLS_READ.set(CELLS_READ.get() + cells.len());
            Self(cells)
        }
    }
    let steps = vec![Step::A { by: 1 }, Step::B { by: 1 }, Step::C { by: 1 }, Step::D { by: 1 }];
    check((Grid(vec![1.5; 100_000]), steps), true);
    assert!(CELLS_READ.get() < 200_000, "{}", CELLS_READ.get());
}

#[test]
fn a_list_that_checks_its_length_hides_no_twin() {
    types! {
        #[serde(try_from = "Vec<u8>")]
        struct Exact(Vec<u8>);

        #[serde(untagged)]
        enum Limit { AtLeast(u8), AtMost(u8) }
    }
    impl TryFrom<Vec<u8>> for Exact {
        type Error = &'static str;

        fn try_from(items: Vec<u8>) -> Result<Self, Self::Error> {
            assert!(items[0] == 0 || items.len() == 9000);
            Some(Self(items)).filter(|it| it.0.len() == 9000).ok_or("another length")
        }
    }
    check((Exact(vec![0; 9000]), Limit::AtMost(1)), false);
    check((Exact(vec![1; 9000]), wrapper::Internal::<u8>::Empty), true);
    check([vec![None; 9000], vec![Some(Limit::AtMost(1))]].concat(), false);
}

#[test]
fn a_field_that_is_renamed_on_one_side_never_changes() {
    types! {
        struct Swapped {
            #[serde(rename(serialize = "high"))] low: u8,
            #[serde(rename(serialize = "low"))] high: u8,
        }

        #[serde(rename_all(serialize = "camelCase"))]
        struct Lost { time_limit: Option<u8> }
    }
    nest(Swapped { low: 1, high: 9 }, false);
    nest(Lost { time_limit: Some(5) }, false);
    nest(Lost { time_limit: None }, true);
}

#[test]
fn a_variant_that_is_renamed_on_one_side_never_changes() {
    types! {
        enum Step { Up(u8), #[serde(rename(serialize = "Up"))] Down(u8) }
    }
    nest(Step::Up(1), true);
    nest(Step::Down(1), false);
}

#[test]
#[allow(unreachable_patterns)]
fn tagged_variants_of_one_name_never_change() {
    types! {
        #[serde(tag = "step")]
        enum Step {
            Up { by: u8 },
            #[serde(rename = "Up")] Down { by: u8 },
            Pause,
            #[serde(rename(serialize = "Pause"))] End,
            #[serde(alias = "Leap")] Jump { by: u8 },
        }
    }
    check(Step::Up { by: 1 }, true);
    nest(Step::Jump { by: 1 }, true);
    nest(Step::Down { by: 1 }, false);
    nest(Step::End, false);
    check(vec![Step::Jump { by: 1 }, Step::End], false);
    check(wrapper::Flat { flat: Step::End }, false);
}

#[test]
fn sound_values_arrive_wherever_they_are() {
    types! {
        #[serde(tag = "kind")]
        enum Kind { First, Second, #[serde(other)] Unknown }

        struct Options {
            #[serde(alias = "cap", default, skip_serializing_if = "Option::is_none")]
            limit: Option<u8>,
            weights: HashMap<String, f32>,
            kinds: Vec<Kind>,
        }
    }
    let weights = (0..20u8).map(|n| (n.to_string(), n.into())).collect();
    nest(
        Options { limit: None, weights, kinds: vec![Kind::Second, Kind::Unknown, Kind::First] },
        true,
    );
    nest_twice(0.1f64, true);
}
