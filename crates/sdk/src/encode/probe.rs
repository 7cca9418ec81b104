//! Finds untagged enums inside a value, so that it can be refused.
//!
//! serde never says which variant of one it writes, so `A(u32)` cannot be told from `B(u32)`. Nor does it say that a
//! type is one, until no variant fits. So the value is written with one part replaced by an item that no type takes,
//! and read back. A thread does that once for each *place*: a type, in a field of a variant of a type.

use super::shape::Shape;
use serde::de::Unexpected;
use std::any::type_name;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hasher;
use std::mem::{self, ManuallyDrop};

/// serde writes tags and flattened fields' names as `str`. A hand-written `Serialize` may so write data too.
const MOST_NAMES_IN_A_TYPE: usize = 1024;

thread_local! {
    // Neither has a destructor, so that the destructors of a program's own thread-locals can still receive.
    static KEPT: ManuallyDrop<RefCell<Probe>> = ManuallyDrop::default();
    static ERRORS: ManuallyDrop<RefCell<Option<Errors>>> = ManuallyDrop::default();
}

#[derive(Default)]
pub(super) struct Probe {
    /// The places that hold no untagged enum.
    cleared: BTreeSet<u64>,
    names: BTreeMap<&'static str, BTreeSet<Box<str>>>,
    root: Shape,
    at: Position,
    /// The `str` that has just been written.
    text: Option<Box<str>>,
    /// The place of the part that has been replaced.
    replaced: Option<u64>,
}

/// How far the writing of one part has got.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    of_type: &'static str,
    variant: Shape,
    field: Shape,
}

impl Probe {
    /// Takes up what this thread has learnt, for a value of type `T`.
    pub fn resume<T>() -> Self {
        let mut root = Shape::default();
        root.add_type::<T>();
        Self { root, ..KEPT.with(|kept| kept.take()) }
    }

    pub fn keep(self) {
        KEPT.with(|kept| kept.replace(self));
    }

    pub fn has_replaced(&self) -> bool {
        self.replaced.is_some()
    }

    pub fn clear_replaced(&mut self) {
        self.cleared.extend(self.replaced.take());
    }

    /// Begins a part, and returns what [`Self::leave`] needs. `None`: it is the one to replace.
    pub fn enter<T: ?Sized>(&mut self) -> Option<Position> {
        let mut variant = self.root;
        variant.add_type::<T>();
        let mut place = variant;
        place.write_u64(self.at.variant.finish());
        place.write_u64(self.at.field.finish());
        if self.replaced.is_none() && !self.cleared.contains(&place.finish()) {
            self.replaced = Some(place.finish());
            return None;
        }
        let inner = Position { of_type: type_name::<T>(), variant, field: Shape::default() };
        Some(mem::replace(&mut self.at, inner))
    }

    pub fn leave(&mut self, outer: Position, is_key: bool) {
        self.at = outer;
        let Some(text) = self.text.take() else { return };
        let names = self.names.entry(outer.of_type).or_default();
        if names.len() < MOST_NAMES_IN_A_TYPE || names.contains(&text) {
            if is_key {
                self.on_field(text.as_bytes())
            } else {
                self.on_variant(&text)
            }
            self.names.entry(outer.of_type).or_default().insert(text);
        }
    }

    pub fn on_text(&mut self, text: &str) {
        self.text = (self.at.of_type == "str").then(|| text.into());
    }

    pub fn on_variant(&mut self, name: &str) {
        self.at.variant.add_name(name);
    }

    pub fn on_field(&mut self, name: &[u8]) {
        self.at.field = Shape::default();
        self.at.field.write(name);
    }
}

/// What types have said as a poisoned value was read, even if another type then ignored it.
#[derive(Default)]
struct Errors {
    /// How often the poison was refused.
    attempts: usize,
    /// Those with a fixed text, as an untagged enum gives once it has tried every variant.
    verdicts: Vec<Box<str>>,
}

pub(super) fn on_error<T>(why: &str) {
    ERRORS.with(|errors| {
        let Some(errors) = &mut *errors.borrow_mut() else { return };
        errors.attempts += usize::from(why.contains(&Unexpected::NewtypeStruct.to_string()));
        errors.verdicts.extend((type_name::<T>() == "&str").then(|| why.into()));
    });
}

/// The name of an untagged enum that `read` finds no variant of, other than the `T` that it reads.
pub(super) fn unmatched_inside<T>(read: impl FnOnce()) -> Option<String> {
    ERRORS.with(|errors| errors.replace(Some(Errors::default())));
    read();
    let errors = ERRORS.with(|errors| errors.take()).filter(|errors| errors.attempts > 1)?;
    let prefix = "data did not match any variant of untagged enum ";
    let mut names = Vec::from_iter(errors.verdicts.iter().map(|it| it.trim_start_matches(prefix)));
    let outermost = type_name::<T>().split('<').next()?.rsplit("::").next()?;
    names.pop_if(|last| *last == outermost);
    names.first().map(|&name| name.into())
}
