//! Chooses the parts of a value at which to look for [twins](super::twins), and notes how its type takes that.
//!
//! serde never says which variant of an untagged enum it writes, so `A(u32)` cannot be told from `B(u32)`. Nor does it say that a
//! type is one, until no variant fits. So the value is written with one part replaced by an item that no type takes,
//! and read back. A thread does that once for each *place*: a type, in a field of a variant of a type.

use super::shape::Shape;
use serde::de::{Expected, Unexpected};
use std::any::type_name;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::mem::{self, ManuallyDrop};
use std::ops::Range;

/// serde writes tags as `str`. A hand-written `Serialize` may so write data too.
pub(super) const MOST_NAMES_IN_A_TYPE: usize = 1024;

thread_local! {
    // Neither has a destructor, so that the destructors of a program's own thread-locals can still receive.
    static KEPT: ManuallyDrop<RefCell<Probe>> = ManuallyDrop::default();
    static ERRORS: ManuallyDrop<RefCell<Option<Errors>>> = ManuallyDrop::default();
}

#[derive(Clone, Default)]
pub(super) struct Probe {
    /// Lists are cut short, since each trial reads all that is written.
    pub is_brief: bool,
    pub has_cut: bool,
    /// The places that have been tried.
    cleared: BTreeSet<u64>,
    names: BTreeMap<&'static str, BTreeSet<Box<str>>>,
    root: Shape,
    at: Position,
    /// The `str` that has just been written, and where.
    text: Option<(Box<str>, Range<usize>)>,
    trial: Option<Trial>,
}

#[derive(Clone)]
pub(super) enum Trial {
    Poison,
    /// These bytes are a text that may name a variant.
    Tag(Range<usize>),
}

/// How far the writing of one part has got.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    of_type: &'static str,
    is_key: bool,
    place: Shape,
    variant: Shape,
    field: Shape,
}

impl Probe {
    /// Takes up what this thread has learnt, for a value of this type and variant.
    pub fn resume<T>(value: &T) -> Self {
        let mut root = Shape::default();
        root.add_type::<T>();
        mem::discriminant(value).hash(&mut root);
        Self { root, ..KEPT.with(|kept| kept.take()) }
    }

    pub fn keep(self) {
        KEPT.with(|kept| kept.replace(self));
    }

    pub fn take_trial(&mut self) -> Option<Trial> {
        self.trial.take()
    }

    pub fn has_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether the rest of a list may be left out. A tag's trial reads the value once for each variant.
    pub fn has_enough(&self) -> bool {
        matches!(self.trial, Some(Trial::Tag(_)))
    }

    /// Whether the place is new, and the first such in this writing.
    fn begin(&mut self, place: Shape, trial: Trial) -> bool {
        let is_due = self.trial.is_none() && self.cleared.insert(place.finish());
        if is_due {
            self.trial = Some(trial);
        }
        is_due
    }

    /// Begins a part, and returns what [`Self::leave`] needs. `None`: it is the one to replace.
    pub fn enter<T: ?Sized>(&mut self, is_key: bool) -> Option<Position> {
        let mut variant = self.root;
        variant.add_type::<T>();
        let mut place = variant;
        place.write_u64(self.at.variant.finish());
        place.write_u64(self.at.field.finish());
        if self.begin(place, Trial::Poison) {
            return None;
        }
        let inner =
            Position { of_type: type_name::<T>(), is_key, place, variant, ..Position::default() };
        Some(mem::replace(&mut self.at, inner))
    }

    pub fn leave(&mut self, outer: Position) {
        let Position { is_key, mut place, .. } = mem::replace(&mut self.at, outer);
        let Some((text, bytes)) = self.text.take() else { return };
        let names = self.names.entry(outer.of_type).or_default();
        if names.len() < MOST_NAMES_IN_A_TYPE || names.contains(&text) {
            // An enum that lies directly in a tagged one writes its variant as a key.
            place.add_name(&text);
            self.begin(place, Trial::Tag(bytes));
            if is_key {
                self.on_field(text.as_bytes())
            } else {
                self.on_variant(&text)
            }
            self.names.entry(outer.of_type).or_default().insert(text);
        }
    }

    pub fn on_text(&mut self, text: &str, bytes: Range<usize>) {
        self.text = (self.at.of_type == "str").then(|| (text.into(), bytes));
    }

    pub fn on_variant(&mut self, name: &str) {
        self.at.variant.add_name(name);
    }

    pub fn on_field(&mut self, name: &[u8]) {
        self.at.field = Shape::default();
        self.at.field.write(name);
    }
}

/// What types have said as a value was read, even if another type then ignored it.
#[derive(Default)]
pub(super) struct Errors {
    /// How often the poison was refused.
    pub refused_values: usize,
    /// Those with a fixed text, as an untagged enum gives once it has tried every variant.
    pub verdicts: Vec<Box<str>>,
    /// An enum has no variant of the number that it was given.
    pub is_out_of_range: bool,
    /// The message did not have the kind of item that was asked for.
    pub has_wrong_item: bool,
}

impl Errors {
    /// Whether the reading got as far as what was on trial.
    pub fn show_a_trial(&self) -> bool {
        self.refused_values > 0 || self.has_wrong_item
    }
}

pub(super) fn watch<T>(read: impl FnOnce() -> T) -> (T, Errors) {
    ERRORS.with(|errors| errors.replace(Some(Errors::default())));
    (read(), ERRORS.with(|errors| errors.take()).unwrap_or_default())
}

pub(super) fn note(change: impl FnOnce(&mut Errors)) {
    ERRORS.with(|errors| errors.borrow_mut().as_mut().map(change));
}

pub(super) fn on_error<T>(why: &str) {
    note(|errors| errors.verdicts.extend((type_name::<T>() == "&str").then(|| why.into())));
}

pub(super) fn on_invalid_type(found: Unexpected) {
    note(|errors| errors.refused_values += usize::from(found == Unexpected::NewtypeStruct));
}

pub(super) fn on_invalid_value(found: Unexpected, expected: &dyn Expected) {
    note(|errors| {
        errors.is_out_of_range |= matches!(found, Unexpected::Unsigned(_))
            && expected.to_string().starts_with("variant index");
    });
}
