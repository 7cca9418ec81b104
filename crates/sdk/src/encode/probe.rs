//! Chooses the parts of a value at which to look for [twins](super::twins), and notes how its type takes that.
//!
//! serde never says which variant of an untagged enum it writes, so `A(u32)` cannot be told from `B(u32)`. Nor does it say that a
//! type is one, until no variant fits. So the value is written with one part replaced by an item that no type takes,
//! and read back. A thread does that once for each *place*: a type, in a field of a variant of a type.

use super::Failure;
use super::flattened::Question;
use super::shape::Shape;
use minicbor::Encoder;
use serde::de::{Expected, Unexpected};
use std::any::type_name;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{Hash, Hasher};
use std::mem::{self, ManuallyDrop};
use std::ops::Range;

/// serde writes tags and flattened fields' names as `str`. A hand-written `Serialize` may so write data too.
pub(super) const MOST_NAMES_IN_A_TYPE: usize = 1024;
/// A flattened enum may write no part at all, so a map also gets this key. Its struct passes that on, and no variant takes it.
pub(super) const POISON_KEY: f64 = f64::MIN;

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
    answers: BTreeMap<u64, bool>,
    /// The fields that the last question's reading missed.
    missed: Vec<&'static str>,
    /// Where the keys of the open maps of unknown length were written.
    keys: Vec<Range<usize>>,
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
    /// About the map in this place.
    Question(u64, Question),
    /// Every question about a map has had a yes.
    Silence,
}

/// How far the writing of one part has got.
#[derive(Clone, Copy, Default)]
pub(super) struct Position {
    of_type: &'static str,
    is_key: bool,
    has_tag: bool,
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

    pub fn on_key(&mut self, bytes: Range<usize>) {
        self.keys.push(bytes);
    }

    /// Adds a trial's entries, if one is due, to a map that may be a struct with flattened fields.
    pub fn end_map(&mut self, len: usize, cbor: &mut Encoder<Vec<u8>>) -> Result<(), Failure> {
        let keys = self.keys.split_off(self.keys.len() - len);
        if self.trial.is_some() {
            return Ok(());
        } else if self.begin(self.at.variant, Trial::Poison) {
            return Ok(cbor.f64(POISON_KEY)?.null()?.ok()?);
        }
        let keys = keys.into_iter().map(|key| &cbor.writer()[key]);
        self.trial = Question::all(self.at.has_tag, keys)
            .find_map(|question| {
                let mut place = self.at.variant;
                question.hash(&mut place);
                match self.answers.get(&place.finish()) {
                    Some(true) => None,
                    Some(false) => Some(None),
                    None => Some(Some(Trial::Question(place.finish(), question))),
                }
            })
            .unwrap_or(Some(Trial::Silence));
        match &self.trial {
            Some(Trial::Question(_, question)) => question.write(&self.missed, cbor),
            _ => Ok(()),
        }
    }

    pub fn on_answer(&mut self, place: u64, answer: bool, errors: Errors) {
        self.answers.insert(place, answer);
        self.missed = Vec::from_iter(errors.missed);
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
            if is_key {
                self.on_field(text.as_bytes())
            } else {
                self.at.has_tag = true;
                place.add_name(&text);
                self.begin(place, Trial::Tag(bytes));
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
    /// How often each kind of poison was refused.
    pub refused_values: usize,
    pub refused_keys: usize,
    /// Those with a fixed text, as an untagged enum gives once it has tried every variant.
    pub verdicts: Vec<Box<str>>,
    /// An enum has no variant of the number that it was given.
    pub is_out_of_range: bool,
    /// A struct has read [`POISON_KEY`] straight from the message.
    pub is_key_passed_on: bool,
    /// serde's buffer has refused it as a field's name.
    pub is_key_no_field: bool,
    pub has_duplicate: bool,
    pub missed: BTreeSet<&'static str>,
    /// The message did not have the kind of item that was asked for.
    pub has_wrong_item: bool,
}

impl Errors {
    /// Whether the reading got as far as what was on trial.
    pub fn show_a_trial(&self) -> bool {
        self.refused_values + self.refused_keys > 0 || self.has_duplicate || self.has_wrong_item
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

pub(super) fn on_invalid_type(found: Unexpected, expected: &dyn Expected) {
    note(|errors| {
        errors.refused_values += usize::from(found == Unexpected::NewtypeStruct);
        if found == Unexpected::Float(POISON_KEY) {
            errors.refused_keys += 1;
            errors.is_key_no_field |= expected.to_string() == "field identifier";
        }
    });
}

pub(super) fn on_invalid_value(found: Unexpected, expected: &dyn Expected) {
    note(|errors| {
        errors.is_out_of_range |= matches!(found, Unexpected::Unsigned(_))
            && expected.to_string().starts_with("variant index");
    });
}
