//! Turns values into bytes, and back.
//!
//! The items are CBOR's, written and read by `minicbor`. Fields and variants go by name, so serde's attributes work.
//! The published bridges from serde to CBOR all turn `Some(None)` into `None`, so [`ser`] and [`de`] map it thus:
//!
//! | serde | items |
//! |---|---|
//! | `None`; `()` | null; undefined |
//! | `Some(x)` | [`SOME`], then `x` |
//! | struct | a map from names to values, with [`SKIPPED`] and null for a field that is left out |
//! | variant | its name, or a map from its name to its contents |
//! | a name | [`NAME`], then its text and [its place](de::Place) the first time, and after that its number in order of appearance |
//! | sequence | an array; in a long one, one tagged byte string stands for the leading `u8`s, `f32`s or `f64`s |
//!
//! A struct that flattens a field is refused, since serde does not say which field an entry belongs to, or that one wrote none.
//!
//! A job's threads all run one executable, so no other version of this code ever reads these bytes.
//! `journal/sdk-encoding.md` compares the alternatives.

mod de;
mod digest;
#[cfg(test)]
mod nestings;
mod probe;
mod ser;
mod shape;
#[cfg(test)]
mod tests;
mod twins;

use crate::Error;
use digest::digest;
use minicbor::data::Tag;
use serde::Serialize;
use serde::de::{DeserializeOwned, Expected, Unexpected};
use std::any::type_name;
use std::convert::Infallible;
use std::fmt::Display;
use std::hash::{Hash, Hasher};

const SOME: Tag = Tag::new(6);
const NAME: Tag = Tag::new(7);
const CHAR: Tag = Tag::new(8);
const U128: Tag = Tag::new(9);
const I128: Tag = Tag::new(10);
const PACKED_U8: Tag = Tag::new(11);
const PACKED_F32: Tag = Tag::new(12);
const PACKED_F64: Tag = Tag::new(13);
/// Never sent: see [`probe`].
const POISON: Tag = Tag::new(14);
const SKIPPED: Tag = Tag::new(15);

/// The field that a channel's sender is written in. Its weight may differ from the one that was sent.
const SENDER: &str = "tidewater_sender";

/// Appends the value to `bytes`.
pub fn encode(value: &impl Serialize, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    Ok(ser::append(value, bytes)?.0)
}

/// Appends the value, and a hash by which [`decode_checked`] can tell that it has read another.
pub fn encode_checked<T: Serialize>(value: &T, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    let (mut bytes, mut shape) = ser::append(value, bytes)?;
    if !is_cow::<T>() {
        std::mem::discriminant(value).hash(&mut shape);
    }
    bytes.extend(shape.finish().to_le_bytes());
    Ok(bytes)
}

/// Unless each part was read in the place that it was written from, the result is encoded again and compared.
pub fn decode_checked<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let de::Taken { value, rest: hash, doubts } = de::take(bytes).map_err(unreadable::<T>)?;
    if hash.len() != size_of::<u64>() {
        return Err(unreadable::<T>("bytes are left over"));
    } else if !doubts.has_guessed && !doubts.has_misplaced {
        return Ok(value);
    }
    let find_twins = || twins::doubt(&value, doubts.is_root_buffered);
    if doubts.has_guessed
        && let Some(why) = crate::parcel::probing(find_twins)?
    {
        return Err(unreadable::<T>(why));
    }
    let again = encode_checked(&value, Vec::with_capacity(bytes.len()))?;
    let contents = |bytes| digest(bytes, &doubts);
    let has_same_types = !doubts.has_guessed || again.ends_with(hash);
    if !has_same_types || again != bytes && contents(&again)? != contents(bytes)? {
        return Err(unreadable::<T>(
            "it would arrive as another value, as when an earlier variant of an untagged enum fits too; \
             give such an enum a tag, give each part a name of its own, and rename or skip fields on both sides",
        ));
    }
    Ok(value)
}

/// Whether the serialiser writes this encoding, though perhaps through one of serde's own adapters.
pub fn is_ours<S: serde::Serializer>() -> bool {
    type_name::<S::Error>() == type_name::<Failure>()
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match decode_first(bytes)? {
        (value, []) => Ok(value),
        _ => Err(unreadable::<T>("bytes are left over")),
    }
}

/// Returns the first value, and the bytes that follow it.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    de::take(bytes).map(|taken| (taken.value, taken.rest)).map_err(unreadable::<T>)
}

/// What it has borrowed arrives as its own, so neither its variant nor its parts' addresses say anything.
fn is_cow<T: ?Sized>() -> bool {
    type_name::<T>().starts_with("alloc::borrow::Cow<")
}

fn unreadable<T>(why: impl Display) -> Error {
    let name = type_name::<T>();
    Error::Encoding(format!("`{name}` does not read back what it writes: {why}"))
}

/// Smaller than [`Error`], since every number that is read or written returns one.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Failure(Box<str>);

impl Failure {
    #[cold]
    fn new(why: impl Display) -> Self {
        Self(why.to_string().into())
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        Self::Encoding(failure.to_string())
    }
}

impl serde::ser::Error for Failure {
    fn custom<T: Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl serde::de::Error for Failure {
    fn custom<T: Display>(why: T) -> Self {
        let failure = Self::new(why);
        probe::on_error::<T>(&failure.0);
        failure
    }

    fn invalid_type(found: Unexpected, expected: &dyn Expected) -> Self {
        probe::on_invalid_type(found);
        Self::new(format_args!("invalid type: {found}, expected {expected}"))
    }

    fn invalid_value(found: Unexpected, expected: &dyn Expected) -> Self {
        probe::on_invalid_value(found, expected);
        Self::new(format_args!("invalid value: {found}, expected {expected}"))
    }
}

impl From<minicbor::encode::Error<Infallible>> for Failure {
    fn from(error: minicbor::encode::Error<Infallible>) -> Self {
        Self::new(error)
    }
}

impl From<minicbor::decode::Error> for Failure {
    fn from(error: minicbor::decode::Error) -> Self {
        probe::note(|errors| errors.has_wrong_item = true);
        Self::new(error)
    }
}
