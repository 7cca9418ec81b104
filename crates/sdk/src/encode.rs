//! Turns values into bytes, and back.
//!
//! The format is postcard, which knows a field only by its position. If a field were left out, the next would
//! be read in its place. postcard does not object to that, so [`Strict`] watches for it. serde hides some
//! such fields from a serialiser, so the reader also checks that it has used every byte.

use crate::Error;
use serde::de::DeserializeOwned;
use serde::ser::{self, Serialize, Serializer};
use std::cell::Cell;

/// Appends the value to `bytes`.
pub fn encode(value: &impl Serialize, bytes: Vec<u8>) -> Result<Vec<u8>, Error> {
    let skipped = Cell::new(None);
    let bytes = postcard::to_extend(&Strict { inner: value, skipped: &skipped }, bytes)?;
    match skipped.get() {
        None => Ok(bytes),
        Some(field) => Err(Error::Encoding(format!(
            "its field `{field}` was left out, but every field must be sent; \
             remove `skip_serializing_if` from it"
        ))),
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        _ => Err(Error::Encoding(format!(
            "`{}` does not read back the fields that it writes",
            std::any::type_name::<T>()
        ))),
    }
}

/// A value or a serialiser that notes the name of any field that is skipped within it.
struct Strict<'a, T> {
    inner: T,
    skipped: &'a Cell<Option<&'static str>>,
}

impl<'a, T> Strict<'a, T> {
    fn wrap<U>(&self, inner: U) -> Strict<'a, U> {
        Strict { inner, skipped: self.skipped }
    }
}

impl<T: Serialize + ?Sized> Serialize for Strict<'_, &T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.inner.serialize(self.wrap(serializer))
    }
}

/// The methods for what has no parts.
macro_rules! plain {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method(self, $($name: $type),*) -> Result<S::Ok, S::Error> {
            self.inner.$method($($name),*)
        }
    )*};
}

/// Those for what has one part.
macro_rules! single {
    ($($method:ident($($name:ident: $type:ty),*);)*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* part: &T) -> Result<S::Ok, S::Error> {
            let part = self.wrap(part);
            self.inner.$method($($name,)* &part)
        }
    )*};
}

/// Those that begin what has many parts.
macro_rules! compound {
    ($($method:ident($($name:ident: $type:ty),*) -> $kind:ident;)*) => {$(
        type $kind = Strict<'a, S::$kind>;

        fn $method(self, $($name: $type),*) -> Result<Self::$kind, S::Error> {
            Ok(Strict { inner: self.inner.$method($($name),*)?, skipped: self.skipped })
        }
    )*};
}

type Name = &'static str;

impl<'a, S: Serializer> Serializer for Strict<'a, S> {
    type Ok = S::Ok;
    type Error = S::Error;

    plain! {
        serialize_bool(value: bool); serialize_char(value: char);
        serialize_i8(value: i8); serialize_i16(value: i16); serialize_i32(value: i32);
        serialize_i64(value: i64); serialize_i128(value: i128);
        serialize_u8(value: u8); serialize_u16(value: u16); serialize_u32(value: u32);
        serialize_u64(value: u64); serialize_u128(value: u128);
        serialize_f32(value: f32); serialize_f64(value: f64);
        serialize_str(value: &str); serialize_bytes(value: &[u8]);
        serialize_none(); serialize_unit(); serialize_unit_struct(name: Name);
        serialize_unit_variant(name: Name, index: u32, variant: Name);
    }

    single! {
        serialize_some();
        serialize_newtype_struct(name: Name);
        serialize_newtype_variant(name: Name, index: u32, variant: Name);
    }

    compound! {
        serialize_seq(len: Option<usize>) -> SerializeSeq;
        serialize_map(len: Option<usize>) -> SerializeMap;
        serialize_tuple(len: usize) -> SerializeTuple;
        serialize_tuple_struct(name: Name, len: usize) -> SerializeTupleStruct;
        serialize_tuple_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeTupleVariant;
        serialize_struct(name: Name, len: usize) -> SerializeStruct;
        serialize_struct_variant(name: Name, index: u32, variant: Name, len: usize) -> SerializeStructVariant;
    }

    fn is_human_readable(&self) -> bool {
        self.inner.is_human_readable()
    }
}

/// Passes on each part of something that has many.
macro_rules! parts {
    ($kind:ident: $($method:ident($($name:ident)?)),* $(; $skip:ident)?) => {
        impl<S: ser::$kind> ser::$kind for Strict<'_, S> {
            type Ok = S::Ok;
            type Error = S::Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Result<(), S::Error> {
                self.inner.$method($($name,)? &self.wrap(part))
            })*

            $(fn $skip(&mut self, field: Name) -> Result<(), S::Error> {
                self.skipped.set(Some(field));
                Ok(())
            })?

            fn end(self) -> Result<S::Ok, S::Error> {
                self.inner.end()
            }
        }
    };
}

parts!(SerializeSeq: serialize_element());
parts!(SerializeMap: serialize_key(), serialize_value());
parts!(SerializeTuple: serialize_element());
parts!(SerializeTupleStruct: serialize_field());
parts!(SerializeTupleVariant: serialize_field());
parts!(SerializeStruct: serialize_field(name); skip_field);
parts!(SerializeStructVariant: serialize_field(name); skip_field);

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    #[derive(serde::Serialize)]
    enum Task {
        Sum {
            #[serde(skip_serializing_if = "Option::is_none")]
            limit: Option<u128>,
            from: std::net::Ipv4Addr,
        },
    }

    #[test]
    fn a_skipped_field_is_found_at_any_depth_and_other_values_are_as_postcard_has_them() {
        let nested = |limit| {
            let task = Task::Sum { limit, from: [1, 2, 3, 4].into() };
            ("tasks", vec![Some(BTreeMap::from([('a', task)]))], -1.5)
        };
        let whole = nested(Some(u128::MAX));
        assert_eq!(encode(&whole, Vec::new()), Ok(postcard::to_stdvec(&whole).unwrap()));
        assert!(encode(&nested(None), Vec::new()).unwrap_err().to_string().contains("`limit`"));
    }
}
