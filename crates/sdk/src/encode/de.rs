//! Reads serde's data model from the items that [the parent](super) lists.

use super::{
    CHAR, Failure, I128, NAME, PACKED_F32, PACKED_F64, PACKED_U8, POISON, SKIPPED, SOME, U128,
};
use minicbor::Decoder;
use minicbor::data::{Tag, Type};
use serde::de::value::BorrowedStrDeserializer;
use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, IntoDeserializer, Visitor};
use std::{cell::RefCell, collections::BTreeMap, collections::BTreeSet};

type Read<T> = Result<T, Failure>;
type Name = &'static str;

pub(super) struct Taken<'de, T> {
    pub value: T,
    pub rest: &'de [u8],
    pub doubts: Doubts<'de>,
}

/// Why the value that was read may not be the one that was written.
#[derive(Default)]
pub(super) struct Doubts<'de> {
    /// Some part of the type did not say what it expected, and so went by what it found, or a name may have had two meanings.
    pub has_guessed: bool,
    /// That part was the whole.
    pub is_root_buffered: bool,
    /// A type reads other names than it writes, has them in another order, or has left a field out.
    pub has_misplaced: bool,
    /// Fields that are written and never read, by a struct that misses none. Their loss is meant.
    pub unread_fields: Vec<PlacedName<'de>>,
    /// Two variants are read in the other order than they were written in, so they may have changed places in a list.
    pub has_swapped: bool,
    /// For each misplaced variant: its enum's names, where it was written, and where it is read.
    misplaced: BTreeSet<(*const Name, u32, Option<usize>)>,
}

impl Doubts<'_> {
    #[cold]
    fn misplace(&mut self, name: PlacedName, variants: &'static [Name]) {
        let new =
            (variants.as_ptr(), name.place.nth, variants.iter().position(|it| *it == name.text));
        self.has_misplaced = true;
        self.has_swapped |= self.misplaced.insert(new)
            && self
                .misplaced
                .iter()
                .any(|old| old.0 == new.0 && old.1.cmp(&new.1) != old.2.cmp(&new.2));
    }
}

pub(super) fn take<'de, T: Deserialize<'de>>(bytes: &'de [u8]) -> Read<Taken<'de, T>> {
    let (names, doubts) = Default::default();
    let mut reader = Reader { cbor: Decoder::new(bytes), names, doubts };
    let value = T::deserialize(&mut reader)?;
    Ok(Taken { value, rest: &bytes[reader.cbor.position()..], doubts: reader.doubts })
}

/// A field's or a variant's name, and which of its type's it is.
#[derive(Clone, Copy, Hash, PartialEq)]
pub(super) struct PlacedName<'de> {
    pub text: &'de str,
    place: Place,
}

#[derive(Clone, Copy, Hash, PartialEq)]
pub(super) struct Place {
    pub nth: u32,
    /// For a field, a hash of its struct's name.
    pub owner: u16,
}

impl PlacedName<'_> {
    fn is_in_place(self, names: &[Name]) -> bool {
        names.get(self.place.nth as usize) == Some(&self.text)
    }
}

/// Those that a message has given so far.
#[derive(Default)]
pub(super) struct Names<'de>(Vec<PlacedName<'de>>);

impl<'de> Names<'de> {
    /// Takes what follows [`NAME`].
    pub fn read(&mut self, cbor: &mut Decoder<'de>) -> Read<PlacedName<'de>> {
        if cbor.datatype()? == Type::String {
            let name = PlacedName {
                text: cbor.str()?,
                place: Place { nth: cbor.u32()?, owner: cbor.u16()? },
            };
            self.0.push(name);
            return Ok(name);
        }
        let known = self.0.get(cbor.u64()? as usize);
        known.copied().ok_or_else(|| Failure::new("a name is used before it is given"))
    }
}

/// Aliases and renaming can give two fields or variants one name.
fn has_twins(names: &'static [Name]) -> bool {
    thread_local! {
        static ANSWERS: RefCell<BTreeMap<(*const Name, usize), bool>> = RefCell::default();
    }
    let search = || (0..names.len()).any(|nth| names[..nth].contains(&names[nth]));
    let key = (names.as_ptr(), names.len());
    // A value may be read while the thread's locals are being dropped.
    ANSWERS
        .try_with(|all| *all.borrow_mut().entry(key).or_insert_with(search))
        .unwrap_or_else(|_| search())
}

struct Reader<'de> {
    cbor: Decoder<'de>,
    names: Names<'de>,
    doubts: Doubts<'de>,
}

impl<'de> Reader<'de> {
    /// Takes the next item if it is one of these tags.
    fn tag_among(&mut self, tags: &[Tag]) -> Read<Option<Tag>> {
        let is_next =
            self.cbor.datatype()? == Type::Tag && tags.contains(&self.cbor.probe().tag()?);
        Ok(if is_next { Some(self.cbor.tag()?) } else { None })
    }

    fn name(&mut self) -> Read<Option<PlacedName<'de>>> {
        self.tag_among(&[NAME])?.map(|_| self.names.read(&mut self.cbor)).transpose()
    }

    fn item<V: Visitor<'de>>(&mut self, visitor: V) -> Read<V::Value> {
        let cbor = &mut self.cbor;
        match cbor.datatype()? {
            Type::Null => cbor.null().map(|()| visitor.visit_none())?,
            Type::Undefined => cbor.undefined().map(|()| visitor.visit_unit())?,
            Type::Bool => visitor.visit_bool(cbor.bool()?),
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => visitor.visit_u64(cbor.u64()?),
            Type::I8 | Type::I16 | Type::I32 | Type::I64 => visitor.visit_i64(cbor.i64()?),
            Type::F32 => visitor.visit_f32(cbor.f32()?),
            Type::F64 => visitor.visit_f64(cbor.f64()?),
            Type::String => visitor.visit_borrowed_str(cbor.str()?),
            Type::Bytes => visitor.visit_borrowed_bytes(cbor.bytes()?),
            Type::Array | Type::ArrayIndef => self.array(visitor),
            Type::Map | Type::MapIndef => self.map(None, visitor),
            _ => match cbor.tag()? {
                SOME => visitor.visit_some(self),
                NAME => visitor.visit_borrowed_str(self.names.read(cbor)?.text),
                CHAR => visitor.visit_char(cbor.char()?),
                U128 => visitor.visit_u128(cbor.u128()?),
                I128 => visitor.visit_i128(cbor.i128()?),
                POISON => Poison::DEEPEST.deserialize_any(visitor),
                tag => Err(minicbor::decode::Error::tag_mismatch(tag).into()),
            },
        }
    }

    fn array<V: Visitor<'de>>(&mut self, visitor: V) -> Read<V::Value> {
        let mut parts = Parts::new(self.cbor.array()?, self);
        if parts.left != Some(0)
            && let Some(tag) = parts.reader.tag_among(&[PACKED_U8, PACKED_F32, PACKED_F64])?
        {
            (parts.run_tag, parts.run) = (tag, parts.reader.cbor.bytes()?);
        }
        let value = visitor.visit_seq(&mut parts)?;
        parts.finish().map(|()| value)
    }

    /// `fields` are those of the struct that reads it, if one does.
    fn map<V: Visitor<'de>>(
        &mut self,
        fields: Option<&'static [Name]>,
        visitor: V,
    ) -> Read<V::Value> {
        self.doubts.has_guessed |= fields.is_some_and(has_twins);
        let parts = Parts::new(self.cbor.map()?, self);
        let mut entries = Entries { parts, fields, known: 0, unknown: Vec::new() };
        let value = visitor.visit_map(&mut entries)?;
        let Entries { parts, known, mut unknown, .. } = entries;
        let doubts = &mut parts.reader.doubts;
        if fields.is_some_and(|fields| known != fields.len()) {
            doubts.has_misplaced = true;
        } else {
            unknown.retain(|name| !doubts.unread_fields.contains(name));
            doubts.unread_fields.extend(unknown);
        }
        parts.finish().map(|()| value)
    }

    /// serde does not say which of these fields it has left out, so the rest could not be put in their places.
    fn unnamed_fields<V: Visitor<'de>>(&mut self, len: usize, visitor: V) -> Read<V::Value> {
        match self.cbor.probe().array()? {
            Some(written) if written != len as u64 => Err(Failure::new(format!(
                "{} wrote {written} fields and reads {len}; name its fields, or skip the same ones on both sides",
                &visitor as &dyn de::Expected
            ))),
            _ => self.array(visitor),
        }
    }
}

/// CBOR keeps no number's width, and a hand-written visitor may take only the width that it asks for.
macro_rules! integers {
    ($($method:ident: $visit:ident($read:ident);)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
            visitor.$visit(self.cbor.$read()?)
        }
    )*};
}

/// The methods whose visitors know what they expect, and refuse anything else.
macro_rules! expected {
    ($($method:ident($($hint:ty),*))*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $hint,)* visitor: V) -> Read<V::Value> {
            self.item(visitor)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Reader<'de> {
    type Error = Failure;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        self.doubts.has_guessed = true;
        self.doubts.is_root_buffered |= self.cbor.position() == 0;
        self.item(visitor)
    }

    integers! {
        deserialize_i8: visit_i8(i8);
        deserialize_i16: visit_i16(i16);
        deserialize_i32: visit_i32(i32);
        deserialize_i64: visit_i64(i64);
        deserialize_u8: visit_u8(u8);
        deserialize_u16: visit_u16(u16);
        deserialize_u32: visit_u32(u32);
        deserialize_u64: visit_u64(u64);
    }

    // What is ignored is read too, since it may give names that are used later.
    expected! {
        deserialize_bool() deserialize_i128() deserialize_u128() deserialize_f32() deserialize_f64()
        deserialize_char() deserialize_str() deserialize_string() deserialize_bytes() deserialize_byte_buf()
        deserialize_unit() deserialize_unit_struct(Name) deserialize_seq() deserialize_tuple(usize)
        deserialize_map() deserialize_ignored_any()
    }

    fn deserialize_struct<V>(self, _: Name, fields: &'static [Name], visitor: V) -> Read<V::Value>
    where
        V: Visitor<'de>,
    {
        match self.cbor.datatype()? {
            Type::Map | Type::MapIndef => self.map(Some(fields), visitor),
            _ => self.item(visitor),
        }
    }

    // A hand-written `Serialize` may write a struct as a map, where a field's name looks like any key.
    fn deserialize_identifier<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        self.doubts.has_guessed |= self.cbor.datatype()? == Type::String;
        self.item(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        if self.cbor.datatype()? == Type::Null {
            self.cbor.null()?;
            return visitor.visit_none();
        }
        // A `serialize_with` that was made for JSON may write the contents bare.
        self.tag_among(&[SOME])?;
        visitor.visit_some(self)
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Read<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V>(self, _: Name, len: usize, visitor: V) -> Read<V::Value>
    where
        V: Visitor<'de>,
    {
        self.unnamed_fields(len, visitor)
    }

    fn deserialize_enum<V>(self, _: Name, variants: &'static [Name], visitor: V) -> Read<V::Value>
    where
        V: Visitor<'de>,
    {
        self.doubts.has_guessed |= has_twins(variants);
        let has_contents = self.cbor.datatype()? == Type::Map && self.cbor.map()? == Some(1);
        let name = match self.name()? {
            Some(name) => name,
            None if has_contents => return visitor.visit_enum(Variant(None, self)),
            None => {
                super::probe::note(|errors| errors.has_wrong_item = true);
                return Err(de::Error::invalid_type(de::Unexpected::Other("no variant"), &visitor));
            }
        };
        if !name.is_in_place(variants) {
            self.doubts.misplace(name, variants);
        }
        match has_contents {
            true => visitor.visit_enum(Variant(Some(name.text), self)),
            false => visitor.visit_enum(BorrowedStrDeserializer::new(name.text)),
        }
    }
}

/// A variant with contents, and its name if that has been read.
struct Variant<'a, 'de>(Option<&'de str>, &'a mut Reader<'de>);

impl<'a, 'de> de::EnumAccess<'de> for Variant<'a, 'de> {
    type Error = Failure;
    type Variant = &'a mut Reader<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<(S::Value, Self::Variant)> {
        let variant = match self.0 {
            Some(name) => seed.deserialize(BorrowedStrDeserializer::new(name)),
            None => seed.deserialize(&mut *self.1),
        };
        Ok((variant?, self.1))
    }
}

impl<'de> de::VariantAccess<'de> for &mut Reader<'de> {
    type Error = Failure;

    fn unit_variant(self) -> Read<()> {
        de::IgnoredAny::deserialize(self).map(drop)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Read<S::Value> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Read<V::Value> {
        self.unnamed_fields(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [Name],
        visitor: V,
    ) -> Read<V::Value> {
        self.map(Some(fields), visitor)
    }
}

/// An array or a map that is being read.
struct Parts<'a, 'de> {
    reader: &'a mut Reader<'de>,
    /// `None` if a break ends it.
    left: Option<u64>,
    /// The packed numbers that have not been read yet, and their type.
    run: &'de [u8],
    run_tag: Tag,
}

impl<'a, 'de> Parts<'a, 'de> {
    #[inline]
    fn new(left: Option<u64>, reader: &'a mut Reader<'de>) -> Self {
        Self { reader, left, run: &[], run_tag: PACKED_U8 }
    }

    /// Counts off the next part, and says whether there is one.
    #[inline]
    fn advance(&mut self) -> Read<bool> {
        match &mut self.left {
            Some(0) => Ok(false),
            Some(left) => {
                *left -= 1;
                Ok(true)
            }
            None => Ok(!self.run.is_empty() || self.reader.cbor.datatype()? != Type::Break),
        }
    }

    #[inline]
    fn unpack<const N: usize>(&mut self, tag: Tag) -> Option<[u8; N]> {
        let (number, rest) = self.run.split_first_chunk().filter(|_| self.run_tag == tag)?;
        self.run = rest;
        Some(*number)
    }

    #[inline]
    fn finish(mut self) -> Read<()> {
        if self.advance()? {
            return Err(Failure::new("items are left over"));
        }
        if self.left.is_none() {
            self.reader.cbor.set_position(self.reader.cbor.position() + 1);
        }
        Ok(())
    }
}

impl<'de> de::SeqAccess<'de> for Parts<'_, 'de> {
    type Error = Failure;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        if !self.advance()? {
            return Ok(None);
        }
        let element = if let Some([byte]) = self.unpack(PACKED_U8) {
            seed.deserialize(Unpacked(byte, &mut self.reader.doubts.has_guessed))
        } else if let Some(number) = self.unpack(PACKED_F64) {
            seed.deserialize(Unpacked(
                f64::from_le_bytes(number),
                &mut self.reader.doubts.has_guessed,
            ))
        } else if let Some(number) = self.unpack(PACKED_F32) {
            seed.deserialize(Unpacked(
                f32::from_le_bytes(number),
                &mut self.reader.doubts.has_guessed,
            ))
        } else {
            seed.deserialize(&mut *self.reader)
        };
        element.map(Some)
    }

    fn size_hint(&self) -> Option<usize> {
        self.left.map(|left| left as usize)
    }
}

/// A map that is being read, and how its names compare with the `fields` that its reader has.
struct Entries<'a, 'de> {
    parts: Parts<'a, 'de>,
    fields: Option<&'static [Name]>,
    known: usize,
    unknown: Vec<PlacedName<'de>>,
}

impl<'de> Entries<'_, 'de> {
    /// Notes the next key if it is a name, and takes the entry if it is a field that was left out.
    fn passes_over(&mut self) -> Read<bool> {
        let reader = &mut *self.parts.reader;
        let (start, given) = (reader.cbor.position(), reader.names.0.len());
        let Some(name) = reader.name()? else { return Ok(false) };
        if let Some(fields) = self.fields {
            let is_in_place = name.is_in_place(fields);
            reader.doubts.has_misplaced |= !is_in_place;
            match is_in_place || fields.contains(&name.text) {
                true => self.known += 1,
                false => self.unknown.push(name),
            }
        }
        if reader.tag_among(&[SKIPPED])?.is_some() {
            // It is read as its default, which may be another value.
            reader.doubts.has_misplaced = true;
            reader.cbor.null()?;
            return Ok(true);
        }
        reader.cbor.set_position(start);
        reader.names.0.truncate(given);
        Ok(false)
    }
}

impl<'de> de::MapAccess<'de> for Entries<'_, 'de> {
    type Error = Failure;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<Option<S::Value>> {
        while self.parts.advance()? {
            if !self.passes_over()? {
                return seed.deserialize(&mut *self.parts.reader).map(Some);
            }
        }
        Ok(None)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Read<S::Value> {
        seed.deserialize(&mut *self.parts.reader)
    }

    fn size_hint(&self) -> Option<usize> {
        de::SeqAccess::size_hint(&self.parts)
    }
}

/// A number from a packed run, and [`Doubts::has_guessed`]. Unlike serde's own deserialisers of numbers, it can be
/// read as a newtype.
struct Unpacked<'a, T>(T, &'a mut bool);

impl<'de, T: IntoDeserializer<'de, Failure>> Unpacked<'_, T> {
    fn item<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        self.0.into_deserializer().deserialize_any(visitor)
    }
}

impl<'de, T: IntoDeserializer<'de, Failure>> Deserializer<'de> for Unpacked<'_, T> {
    type Error = Failure;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        *self.1 = true;
        self.item(visitor)
    }

    expected! { deserialize_u8() deserialize_f32() deserialize_f64() deserialize_ignored_any() }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: Name, visitor: V) -> Read<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        visitor.visit_some(self)
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u16 u32 u64 u128 char str string bytes byte_buf unit unit_struct
        seq tuple tuple_struct map struct enum identifier
    }
}

/// So many newtypes around nothing. serde's buffer takes that, and no real type does.
struct Poison(u8);

impl Poison {
    const DEEPEST: Self = Self(32);
}

impl<'de> Deserializer<'de> for Poison {
    type Error = Failure;

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Read<V::Value> {
        match self.0.checked_sub(1) {
            Some(depth) => visitor.visit_newtype_struct(Self(depth)),
            None => visitor.visit_unit(),
        }
    }

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf option unit
        unit_struct newtype_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }
}
