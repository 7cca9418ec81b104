//! Turns values into bytes, and back.
//!
//! The items are CBOR's, written and read by `minicbor`. Fields and variants go by name, so serde's attributes work.
//! The published bridges from serde to CBOR all turn `Some(None)` into `None`, so [`ser`] and [`de`] map it thus:
//!
//! | serde | items |
//! |---|---|
//! | `None`; `()` | null; undefined |
//! | `Some(x)` | [`SOME`], then `x` |
//! | struct | a map from names to values |
//! | variant | its name, or a map from its name to its contents |
//! | a name | [`NAME`], then its text the first time, and after that its number in order of appearance |
//! | sequence | an array; in a long one, one tagged byte string stands for the leading `u8`s, `f32`s or `f64`s |
//!
//! A job's threads all run one executable, so no other version of this code ever reads these bytes.
//! `journal/sdk-encoding.md` compares the alternatives.

mod de;
mod ser;
#[cfg(test)]
mod tests;

use crate::Error;
use minicbor::data::Tag;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::convert::Infallible;
use std::fmt::Display;

const SOME: Tag = Tag::new(6);
const NAME: Tag = Tag::new(7);
const CHAR: Tag = Tag::new(8);
const U128: Tag = Tag::new(9);
const I128: Tag = Tag::new(10);
const PACKED_U8: Tag = Tag::new(11);
const PACKED_F32: Tag = Tag::new(12);
const PACKED_F64: Tag = Tag::new(13);

/// Appends the value to `bytes`.
pub fn encode(value: &impl Serialize, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    ser::append(value, bytes).map_err(|failure| Error::Encoding(failure.to_string()))
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match decode_first(bytes)? {
        (value, []) => Ok(value),
        _ => Err(unreadable::<T>("bytes are left over")),
    }
}

/// Returns the first value, and the bytes that follow it.
pub fn decode_first<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Error> {
    de::take(bytes).map_err(unreadable::<T>)
}

fn unreadable<T>(why: impl Display) -> Error {
    let name = std::any::type_name::<T>();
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

impl serde::ser::Error for Failure {
    fn custom<T: Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl serde::de::Error for Failure {
    fn custom<T: Display>(why: T) -> Self {
        Self::new(why)
    }
}

impl From<minicbor::encode::Error<Infallible>> for Failure {
    fn from(error: minicbor::encode::Error<Infallible>) -> Self {
        Self::new(error)
    }
}

impl From<minicbor::decode::Error> for Failure {
    fn from(error: minicbor::decode::Error) -> Self {
        Self::new(error)
    }
}
