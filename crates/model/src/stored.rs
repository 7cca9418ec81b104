//! Encodes values that outlive the release that wrote them.
//!
//! Invariant: what one release has stored, every later release reads. The bytes are postcard, which
//! names nothing, so a stored type can be extended in only two ways:
//!
//! - Any enum may gain a variant at its end.
//! - The outermost struct of a value that [`decode`] reads may gain a `#[serde(default)]` field at
//!   its end. That default must be zero, `false`, `None`, empty or a first variant.
//!
//! Such a default is encoded as zeros. So an earlier release can ignore fields that are not in use,
//! and refuses a value in which they are. Types may be renamed, moved and regrouped freely. The crate
//! `tidewater-schema` checks each format against the last release.

use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use serde::{Deserializer, Serialize};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(
        "it cannot be decoded ({0}); if a later release of Tidewater wrote it, run that release"
    )]
    Malformed(#[from] postcard::Error),
    #[error("a later release of Tidewater wrote it; run that release")]
    Newer,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data always encodes")
}

/// `bytes` must be exactly one value, whose length is vouched for elsewhere.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    let mut outermost = Outermost(bytes);
    let value = T::deserialize(&mut outermost)?;
    if outermost.0.iter().all(|&byte| byte == 0) { Ok(value) } else { Err(Error::Newer) }
}

/// Reads as postcard does, except that a struct's fields end where the bytes do.
struct Outermost<'de>(&'de [u8]);

type Postcard<'de> = postcard::Deserializer<'de, postcard::de_flavors::Slice<'de>>;

impl<'de> Outermost<'de> {
    fn take<T>(
        &mut self,
        read: impl FnOnce(&mut Postcard<'de>) -> postcard::Result<T>,
    ) -> postcard::Result<T> {
        let mut postcard = Postcard::from_bytes(self.0);
        let value = read(&mut postcard)?;
        self.0 = postcard.finalize()?;
        Ok(value)
    }
}

macro_rules! forward {
    ($($method:ident($($name:ident: $type:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $($name: $type,)* visitor: V) -> postcard::Result<V::Value> {
            self.take(|postcard| postcard.$method($($name,)* visitor))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Outermost<'de> {
    type Error = postcard::Error;

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        _: &[&str],
        visitor: V,
    ) -> postcard::Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    forward! {
        deserialize_any() deserialize_bool() deserialize_char() deserialize_f32() deserialize_f64()
        deserialize_i8() deserialize_i16() deserialize_i32() deserialize_i64() deserialize_i128()
        deserialize_u8() deserialize_u16() deserialize_u32() deserialize_u64() deserialize_u128()
        deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_option() deserialize_unit() deserialize_seq() deserialize_map()
        deserialize_identifier() deserialize_ignored_any() deserialize_tuple(len: usize)
        deserialize_unit_struct(name: &'static str) deserialize_newtype_struct(name: &'static str)
        deserialize_tuple_struct(name: &'static str, len: usize)
        deserialize_enum(name: &'static str, variants: &'static [&'static str])
    }
}

impl<'de> de::SeqAccess<'de> for Outermost<'de> {
    type Error = postcard::Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> postcard::Result<Option<S::Value>> {
        (!self.0.is_empty()).then(|| self.take(|postcard| seed.deserialize(postcard))).transpose()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde::Deserialize;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Earlier {
        id: u64,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Later {
        id: u64,
        #[serde(default)]
        name: Option<String>,
    }

    #[test]
    fn a_field_that_was_added_later_has_its_default_in_old_bytes() {
        assert_eq!(decode(&encode(&Earlier { id: 7 })), Ok(Later { id: 7, name: None }));
    }

    #[test]
    fn an_unknown_field_is_refused_only_if_it_is_in_use() {
        assert_eq!(decode(&encode(&Later { id: 7, name: None })), Ok(Earlier { id: 7 }));
        let named = encode(&Later { id: 7, name: Some("a".into()) });
        assert_eq!(decode::<Earlier>(&named), Err(Error::Newer));
    }

    #[test]
    fn a_value_that_ends_within_a_field_or_before_a_required_one_is_refused() {
        let bytes = encode(&Later { id: 7, name: Some("abc".into()) });
        for len in [0, 2, 3, bytes.len() - 1] {
            assert!(decode::<Later>(&bytes[..len]).is_err());
        }
    }
}
