//! Learns a type's layout by posing as a deserializer, and noting what the type asks for.
//!
//! One pass sees one variant of each enum, so passes are repeated until all have been seen. Types are
//! told apart by their full paths, and need not be public or derive anything more.

use crate::shape::{Shape, Types};
use serde::de::value::{Error, U32Deserializer};
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};
use std::any::type_name;
use std::collections::BTreeSet;
use std::mem;

/// Every number is this. Types that check their contents refuse 0, or take 1 for an index.
const NUMBER: u8 = 100;

pub fn trace<T: DeserializeOwned>(types: &mut Types) -> Shape {
    let mut tracer =
        Tracer { types, within: Vec::new(), is_recursing: false, last: Shape::Unknown };
    loop {
        if let Err(error) = T::deserialize(&mut tracer) {
            panic!("cannot trace {:?}: {error}", tracer.within);
        }
        if tracer.is_known(&tracer.last, &mut BTreeSet::new()) {
            return tracer.last;
        }
    }
}

struct Tracer<'a> {
    types: &'a mut Types,
    /// The types that are being deserialized, the outermost first.
    within: Vec<String>,
    /// A type contains itself. The inner one is given the least value, and nothing is noted.
    is_recursing: bool,
    /// Of the value that was deserialized last.
    last: Shape,
}

impl Tracer<'_> {
    /// Whether nothing more can be learnt by way of this shape, from here.
    fn is_known<'a>(&'a self, shape: &'a Shape, seen: &mut BTreeSet<&'a str>) -> bool {
        match shape {
            Shape::Unknown => false,
            Shape::Name(name) if self.within.contains(name) || !seen.insert(name) => true,
            Shape::Name(name) => self.types.get(name).is_none_or(|it| self.is_known(it, seen)),
            _ => shape.parts().into_iter().all(|part| self.is_known(part, seen)),
        }
    }

    fn take(&mut self) -> Shape {
        mem::replace(&mut self.last, Shape::Unknown)
    }

    /// Notes what `visit` finds as the definition of `T`.
    fn named<T>(
        &mut self,
        visit: impl FnOnce(&mut Self, &str) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let name = type_name::<T>().replace("tidewater_", "");
        let was_recursing = self.is_recursing;
        self.is_recursing |= self.within.contains(&name);
        self.within.push(name.clone());
        let value = visit(self, &name)?;
        self.within.pop();
        let definition = mem::replace(&mut self.last, Shape::Name(name.clone()));
        if !mem::replace(&mut self.is_recursing, was_recursing) {
            self.types.insert(name, definition);
        }
        Ok(value)
    }

    /// Offers `visit` so many items, and makes one shape of theirs.
    fn items<T>(
        &mut self,
        count: usize,
        visit: impl FnOnce(&mut Items) -> Result<T, Error>,
        combine: impl FnOnce(Vec<Shape>) -> Shape,
    ) -> Result<T, Error> {
        let mut items = Items { tracer: self, count, shapes: Vec::new() };
        let value = visit(&mut items)?;
        self.last = combine(items.shapes);
        Ok(value)
    }

    fn fields<'de, V: Visitor<'de>>(
        &mut self,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let name = |shapes| Shape::Struct(names.iter().map(|&it| it.into()).zip(shapes).collect());
        self.items(names.len(), |items| visitor.visit_seq(items), name)
    }
}

fn tuple(mut items: Vec<Shape>) -> Shape {
    match items.len() {
        1 => items.remove(0),
        len @ 3.. if items.iter().all(|it| *it == items[0]) => {
            Shape::Array(len, items.remove(0).into())
        }
        _ => Shape::Tuple(items),
    }
}

fn seq(item: Vec<Shape>) -> Shape {
    Shape::Seq(tuple(item).into())
}

macro_rules! primitives {
    ($($method:ident $name:literal $visit:ident($value:expr),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.last = Shape::Name($name.into());
            visitor.$visit($value)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Tracer<'_> {
    type Error = Error;

    primitives! {
        deserialize_bool "bool" visit_bool(false),
        deserialize_u8 "u8" visit_u8(NUMBER),
        deserialize_u16 "u16" visit_u16(NUMBER.into()),
        deserialize_u32 "u32" visit_u32(NUMBER.into()),
        deserialize_u64 "u64" visit_u64(NUMBER.into()),
        deserialize_u128 "u128" visit_u128(NUMBER.into()),
        deserialize_i8 "i8" visit_i8(NUMBER as i8),
        deserialize_i16 "i16" visit_i16(NUMBER.into()),
        deserialize_i32 "i32" visit_i32(NUMBER.into()),
        deserialize_i64 "i64" visit_i64(NUMBER.into()),
        deserialize_i128 "i128" visit_i128(NUMBER.into()),
        deserialize_f32 "f32" visit_f32(NUMBER.into()),
        deserialize_f64 "f64" visit_f64(NUMBER.into()),
        deserialize_char "char" visit_char('a'),
        deserialize_str "string" visit_str(""),
        deserialize_string "string" visit_str(""),
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(de::Error::custom("postcard cannot read a type that needs names"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.last = seq(vec![Shape::Name("u8".into())]);
        visitor.visit_bytes(&[])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.is_recursing {
            return visitor.visit_none();
        }
        let value = visitor.visit_some(&mut *self)?;
        self.last = Shape::Option(self.take().into());
        Ok(value)
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.last = Shape::Unit;
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_unit(visitor)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _: &str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|this, _| visitor.visit_newtype_struct(this))
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(usize::from(!self.is_recursing), |items| visitor.visit_seq(items), seq)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.items(2 * usize::from(!self.is_recursing), |items| visitor.visit_map(items), seq)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.items(len, |items| visitor.visit_seq(items), tuple)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|this, _| this.deserialize_tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|this, _| this.fields(names, visitor))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.named(|this, name| {
            let mut variants = match this.types.get(name) {
                Some(Shape::Enum(so_far)) => so_far.clone(),
                _ => names.iter().map(|&name| (name.into(), Shape::Unknown)).collect(),
            };
            let next = variants.iter().position(|(_, it)| !this.is_known(it, &mut BTreeSet::new()));
            let index = next.filter(|_| !this.is_recursing).unwrap_or(0);
            let value = visitor.visit_enum(Variant { tracer: this, index })?;
            variants[index].1 = this.take();
            this.last = Shape::Enum(variants);
            Ok(value)
        })
    }
}

struct Items<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    count: usize,
    shapes: Vec<Shape>,
}

impl<'de> de::SeqAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        de::MapAccess::next_key_seed(self, seed)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>, Error> {
        (self.shapes.len() < self.count).then(|| self.next_value_seed(seed)).transpose()
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        let value = seed.deserialize(&mut *self.tracer)?;
        self.shapes.push(self.tracer.take());
        Ok(value)
    }
}

struct Variant<'a, 'b> {
    tracer: &'a mut Tracer<'b>,
    index: usize,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.index as u32))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        self.newtype_variant()
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self.tracer)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        de::Deserializer::deserialize_tuple(self.tracer, len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        names: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.tracer.fields(names, visitor)
    }
}
