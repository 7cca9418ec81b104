//! Finds a struct in serde's buffer whose flattened fields have written nothing.
//!
//! They may hide a variant of an untagged enum. Elsewhere [`POISON_KEY`] finds such an enum, but the buffer does not pass
//! that key on, and a variant with no field takes every other. So entries are added to the struct's map, one set at a time,
//! to ask its reader some [`Question`]s. If every answer is yes, the value is refused.

use super::probe::{Errors, POISON_KEY};
use super::{Failure, POISON};
use minicbor::Encoder;

#[derive(Clone, Hash)]
pub(super) enum Question {
    /// Is it read from the buffer? A flattened enum with a tag is too, but the struct round it need not be.
    IsBuffered { has_tag: bool },
    /// Does it ignore an unknown key? A flattened map does not, even if it is empty.
    HasNoMap,
    /// Is this key, as it was written, that of a field of its own? Those are read before any that is flattened.
    Owns(Vec<u8>),
    /// Adds nothing, to learn which fields are missed.
    IsReadable,
    /// Does it ignore those? A flattened `None` does not.
    HasNoOption,
}

impl Question {
    pub fn all<'a>(
        has_tag: bool,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> impl Iterator<Item = Self> {
        let first = [Self::IsBuffered { has_tag }, Self::HasNoMap];
        first
            .into_iter()
            .chain(keys.map(|key| Self::Owns(key.into())))
            .chain([Self::IsReadable, Self::HasNoOption])
    }

    /// Adds the entries that ask it.
    pub fn write(&self, missed: &[&str], cbor: &mut Encoder<Vec<u8>>) -> Result<(), Failure> {
        match self {
            Self::IsBuffered { .. } => cbor.f64(POISON_KEY)?.null()?,
            Self::IsReadable => cbor,
            Self::HasNoMap => cbor.str("\0")?.tag(POISON)?,
            Self::HasNoOption => {
                missed.iter().try_fold(cbor, |cbor, it| cbor.str(it)?.tag(POISON))?
            }
            Self::Owns(key) => {
                cbor.writer_mut().extend(key);
                cbor.null()?.f64(POISON_KEY)?.null()?
            }
        };
        Ok(())
    }

    pub fn answer(&self, was_read: bool, errors: &Errors) -> bool {
        match *self {
            Self::IsBuffered { has_tag } => {
                errors.is_key_no_field && !(has_tag && errors.is_key_passed_on)
            }
            Self::HasNoMap | Self::HasNoOption => {
                errors.refused_values == 0 && (was_read || !errors.verdicts.is_empty())
            }
            Self::IsReadable => was_read,
            Self::Owns(_) => errors.has_duplicate,
        }
    }
}
