//! Writes serde's data model as the items that [the parent](super) lists.
//!
//! The format calls itself human-readable, as serde's buffer for tagged enums always does.
//! Otherwise a type such as `IpAddr` would be written in one form and read in the other.

use super::de::Place;
use super::probe::Probe;
use super::shape::Shape;
use super::{
    CHAR, Failure, I128, NAME, PACKED_F32, PACKED_F64, PACKED_U8, POISON, SKIPPED, SOME, U128,
};
use minicbor::Encoder;
use minicbor::data::Tag;
use serde::ser::{self, Serialize, Serializer};
use std::hash::Hasher;
use std::{any::type_name, mem};

/// A shorter sequence would not win back a packed run's header.
const SHORTEST_PACKED: usize = 16;
/// A [brief](Probe::is_brief) writing keeps so many of a list's items, and the one that is on trial.
const BRIEF_ITEMS: usize = 2;
/// It leaves lists up to this length as they are.
const LONGEST_WHOLE: usize = 1024;

type Name = &'static str;
type Done = Result<(), Failure>;

pub(super) fn append(
    value: &impl Serialize,
    mut bytes: Vec<u8>,
) -> Result<(Vec<u8>, Shape), Failure> {
    bytes.reserve(128usize.saturating_sub(bytes.len()));
    let mut writer = Writer::new(bytes, None);
    writer.value(value)?;
    Ok((writer.cbor.into_writer(), writer.shape))
}

/// Writes the value, with [`POISON`] for the first part whose place the probe has not cleared.
pub(super) fn poison(value: &impl Serialize, probe: &mut Probe) -> Result<Vec<u8>, Failure> {
    let mut writer = Writer::new(Vec::new(), Some(mem::take(probe)));
    writer.value(value)?;
    *probe = writer.probe.expect("it was given one");
    Ok(writer.cbor.into_writer())
}

struct Writer {
    cbor: Encoder<Vec<u8>>,
    names: Vec<(Name, Place)>,
    shape: Shape,
    probe: Option<Probe>,
}

impl Writer {
    fn new(bytes: Vec<u8>, probe: Option<Probe>) -> Self {
        Self { cbor: Encoder::new(bytes), names: Vec::new(), shape: Shape::default(), probe }
    }

    fn value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.shape.add_type::<T>();
        Item { writer: self, run: None }.write(value, false)
    }

    fn name(&mut self, name: Name, place: Place) -> Done {
        self.shape.add_name(name);
        self.cbor.tag(NAME)?;
        match self.names.iter().position(|known| std::ptr::eq(known.0, name) && known.1 == place) {
            Some(number) => self.cbor.u64(number as u64)?,
            None => {
                self.names.push((name, place));
                self.cbor.str(name)?.u32(place.nth)?.u16(place.owner)?
            }
        };
        Ok(())
    }

    /// Notes the name of a type, which is not written.
    #[inline]
    fn of_type(&mut self, name: Name) -> &mut Self {
        self.shape.add_name(name);
        self
    }

    /// Notes which variant of an enum this is, since two may have one name.
    #[inline]
    fn of_enum(&mut self, name: Name, nth: u32) -> &mut Self {
        self.shape.write_u64(nth.into());
        self.of_type(name)
    }

    fn variant(&mut self, name: Name, nth: u32) -> Result<&mut Self, Failure> {
        self.probe.iter_mut().for_each(|probe| probe.on_variant(name));
        self.cbor.map(1)?;
        self.name(name, Place { nth, owner: 0 })?;
        Ok(self)
    }

    #[inline]
    fn array(&mut self, len: Option<usize>) -> Result<Parts<'_>, Failure> {
        match len {
            Some(len) => self.cbor.array(len as u64)?,
            None => self.cbor.begin_array()?,
        };
        Ok(Parts::new(self, len))
    }

    #[inline]
    fn map(&mut self, len: Option<usize>) -> Result<Parts<'_>, Failure> {
        match len {
            Some(len) => self.cbor.map(len as u64)?,
            None => self.cbor.begin_map()?,
        };
        Ok(Parts::new(self, len))
    }
}

/// The numbers of one type with which a sequence begins. They lie in `start..end` of the output.
struct Run {
    tag: Option<Tag>,
    start: usize,
    end: usize,
}

/// The place for one value.
struct Item<'a> {
    writer: &'a mut Writer,
    run: Option<&'a mut Run>,
}

impl Item<'_> {
    #[inline]
    fn write<T: Serialize + ?Sized>(self, value: &T, is_key: bool) -> Done {
        let Self { writer, run } = self;
        let Some(probe) = &mut writer.probe else { return value.serialize(Item { writer, run }) };
        let Some(outer) = probe.enter::<T>(is_key) else {
            return Ok(writer.cbor.tag(POISON)?.ok()?);
        };
        value.serialize(Item { writer, run })?;
        writer.probe.iter_mut().for_each(|probe| probe.leave(outer));
        Ok(())
    }

    /// Adds a number to its sequence's run, and says whether it could.
    #[inline]
    fn pack<const N: usize>(&mut self, tag: Tag, number: [u8; N]) -> Result<bool, Failure> {
        let cbor = &mut self.writer.cbor;
        let Some(run) = &mut self.run else { return Ok(false) };
        if run.end != cbor.writer().len() || run.tag.is_some_and(|other| other != tag) {
            return Ok(false);
        }
        if run.tag.is_none() {
            run.begin(tag, cbor)?;
        }
        cbor.writer_mut().extend_from_slice(&number);
        run.end = cbor.writer().len();
        Ok(true)
    }
}

impl Run {
    /// Leaves the eight bytes before the run for its length.
    #[cold]
    fn begin(&mut self, tag: Tag, cbor: &mut Encoder<Vec<u8>>) -> Done {
        cbor.tag(tag)?.bytes_len(u64::MAX)?;
        (self.tag, self.start) = (Some(tag), cbor.writer().len());
        Ok(())
    }

    fn finish(self, bytes: &mut [u8]) {
        if self.tag.is_some() {
            let len = (self.end - self.start) as u64;
            bytes[self.start - 8..self.start].copy_from_slice(&len.to_be_bytes());
        }
    }
}

/// The methods for what `minicbor` writes in one call.
macro_rules! scalars {
    ($($method:ident($type:ty): $write:ident $(, after $tag:ident)? $(, or $packed:ident)?;)*) => {$(
        #[inline]
        fn $method(self, value: $type) -> Done {
            let item = &mut { self };
            item.writer.shape.add_type::<$type>();
            $(if item.pack($packed, value.to_le_bytes())? {
                return Ok(());
            })?
            item.writer.cbor$(.tag($tag)?)?.$write(value)?;
            Ok(())
        }
    )*};
}

fn exact_len(items: &impl Iterator) -> Option<usize> {
    let (least, most) = items.size_hint();
    most.filter(|&most| most == least)
}

type Begun<'a> = Result<Parts<'a>, Failure>;

impl<'a> Serializer for Item<'a> {
    type Ok = ();
    type Error = Failure;
    type SerializeSeq = Parts<'a>;
    type SerializeTuple = Parts<'a>;
    type SerializeTupleStruct = Parts<'a>;
    type SerializeTupleVariant = Parts<'a>;
    type SerializeMap = Parts<'a>;
    type SerializeStruct = Parts<'a>;
    type SerializeStructVariant = Parts<'a>;

    scalars! {
        serialize_bool(bool): bool;
        serialize_char(char): char, after CHAR;
        serialize_i8(i8): i8;
        serialize_i16(i16): i16;
        serialize_i32(i32): i32;
        serialize_i64(i64): i64;
        serialize_i128(i128): i128, after I128;
        serialize_u8(u8): u8, or PACKED_U8;
        serialize_u16(u16): u16;
        serialize_u32(u32): u32;
        serialize_u64(u64): u64;
        serialize_u128(u128): u128, after U128;
        serialize_f32(f32): f32, or PACKED_F32;
        serialize_f64(f64): f64, or PACKED_F64;
        serialize_bytes(&[u8]): bytes;
    }

    fn serialize_str(self, text: &str) -> Done {
        let start = self.writer.cbor.writer().len();
        let end = self.writer.of_type("str").cbor.str(text)?.writer().len();
        self.writer.probe.iter_mut().for_each(|probe| probe.on_text(text, start..end));
        Ok(())
    }

    fn serialize_none(self) -> Done {
        Ok(self.writer.of_type("None").cbor.null()?.ok()?)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Done {
        self.writer.of_type("Some").cbor.tag(SOME)?;
        self.writer.value(value)
    }

    fn serialize_unit(self) -> Done {
        self.serialize_unit_struct("()")
    }

    fn serialize_unit_struct(self, name: Name) -> Done {
        Ok(self.writer.of_type(name).cbor.undefined()?.ok()?)
    }

    fn serialize_unit_variant(self, name: Name, nth: u32, variant: Name) -> Done {
        self.writer.of_enum(name, nth).name(variant, Place { nth, owner: 0 })
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, name: Name, value: &T) -> Done {
        self.writer.of_type(name);
        self.write(value, false)
    }

    fn serialize_newtype_variant<T>(self, name: Name, nth: u32, variant: Name, value: &T) -> Done
    where
        T: Serialize + ?Sized,
    {
        self.writer.of_enum(name, nth).variant(variant, nth)?.value(value)
    }

    // Only here is a set told from a list, or one empty list from another.
    fn collect_seq<I: IntoIterator<Item: Serialize>>(self, items: I) -> Done {
        self.writer.shape.add_type::<I>();
        let items = items.into_iter();
        if let Some(probe) = &mut self.writer.probe
            && probe.is_brief
            && items.size_hint().0 > LONGEST_WHOLE
        {
            probe.has_cut = true;
            return self.writer.array(None)?.brief_members(items);
        }
        let may_stop = self.writer.probe.as_ref().is_some_and(|probe| !probe.has_enough());
        let mut parts = self.serialize_seq(exact_len(&items).filter(|_| !may_stop))?;
        for item in items {
            parts.member(&item)?;
            if may_stop && parts.writer.probe.as_ref().is_some_and(Probe::has_enough) {
                break;
            }
        }
        parts.finish()
    }

    fn collect_map<K: Serialize, V: Serialize, I: IntoIterator<Item = (K, V)>>(
        self,
        entries: I,
    ) -> Done {
        self.writer.shape.add_type::<I>();
        let mut entries = entries.into_iter();
        let mut parts = self.writer.map(exact_len(&entries))?;
        entries.try_for_each(|(key, value)| {
            ser::SerializeMap::serialize_entry(&mut parts, &key, &value)
        })?;
        parts.finish()
    }

    fn serialize_seq(self, len: Option<usize>) -> Begun<'a> {
        let parts = self.writer.array(len)?;
        let start = parts.writer.cbor.writer().len();
        let is_long = len.is_none_or(|len| len >= SHORTEST_PACKED);
        Ok(Parts { run: is_long.then_some(Run { tag: None, start, end: start }), ..parts })
    }

    fn serialize_tuple(self, len: usize) -> Begun<'a> {
        self.serialize_seq(Some(len))
    }

    fn serialize_tuple_struct(self, name: Name, len: usize) -> Begun<'a> {
        self.writer.of_type(name).array(Some(len))
    }

    fn serialize_tuple_variant(self, name: Name, nth: u32, variant: Name, len: usize) -> Begun<'a> {
        self.writer.of_enum(name, nth).variant(variant, nth)?.array(Some(len))
    }

    fn serialize_map(self, len: Option<usize>) -> Begun<'a> {
        match len {
            Some(_) => self.writer.map(len),
            None => Err(Failure::new(
                "a field with `#[serde(flatten)]` could arrive changed, so remove that attribute; \
                 a hand-written `Serialize` must give `serialize_map` its length",
            )),
        }
    }

    // A hand-written `Serialize` may miscount its fields, which JSON and positional formats never notice.
    fn serialize_struct(self, name: Name, _: usize) -> Begun<'a> {
        Ok(self.writer.of_type(name).map(None)?.owned_by(name, 0))
    }

    fn serialize_struct_variant(self, name: Name, nth: u32, variant: Name, _: usize) -> Begun<'a> {
        Ok(self.writer.of_enum(name, nth).variant(variant, nth)?.map(None)?.owned_by(name, nth))
    }
}

/// An array or a map that is being written.
struct Parts<'a> {
    writer: &'a mut Writer,
    len: Option<usize>,
    written: usize,
    run: Option<Run>,
    owner: u16,
    /// The shape of all that came before.
    outer: Shape,
    /// The sum of its members' shapes, since a hash table comes back in another order.
    members: u64,
}

impl<'a> Parts<'a> {
    #[inline]
    fn new(writer: &'a mut Writer, len: Option<usize>) -> Self {
        let outer = mem::take(&mut writer.shape);
        Self { writer, len, written: 0, run: None, owner: 0, outer, members: 0 }
    }

    #[inline]
    fn owned_by(self, name: Name, variant: u32) -> Self {
        let mut owner = Shape::default();
        owner.add_name(name);
        Self { owner: (owner.finish() as u16).wrapping_add(variant as u16), ..self }
    }

    /// Shows the probe every item that could hold a new place, but leaves few in the message.
    fn brief_members<I: Iterator<Item: Serialize>>(mut self, items: I) -> Done {
        let is_number = type_name::<I::Item>()
            .trim_start_matches('&')
            .bytes()
            .all(|it| it.is_ascii_alphanumeric());
        let has_trial = |writer: &Writer| writer.probe.as_ref().is_some_and(Probe::has_trial);
        for (nth, item) in items.enumerate() {
            let (len, names) = (self.writer.cbor.writer().len(), self.writer.names.len());
            if nth >= BRIEF_ITEMS && (is_number || has_trial(self.writer)) {
                break;
            }
            self.member(&item)?;
            if nth >= BRIEF_ITEMS && !has_trial(self.writer) {
                self.writer.cbor.writer_mut().truncate(len);
                self.writer.names.truncate(names);
            }
        }
        self.finish()
    }

    #[inline]
    fn element<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.part(value, false)
    }

    fn unnamed_field(&mut self, value: &(impl Serialize + ?Sized)) -> Done {
        self.writer.probe.iter_mut().for_each(|probe| probe.on_field(&self.written.to_le_bytes()));
        self.element(value)
    }

    #[inline]
    fn part<T: Serialize + ?Sized>(&mut self, value: &T, is_key: bool) -> Done {
        self.written += 1;
        self.writer.shape.add_type::<T>();
        Item { writer: self.writer, run: self.run.as_mut() }.write(value, is_key)
    }

    #[inline]
    fn begin_member(&mut self, value: &(impl Serialize + ?Sized)) -> Done {
        self.writer.shape = Shape::default();
        self.part(value, true)
    }

    #[inline]
    fn count_member(&mut self) {
        self.members = self.members.wrapping_add(mem::take(&mut self.writer.shape).finish());
    }

    #[inline]
    fn member(&mut self, value: &(impl Serialize + ?Sized)) -> Done {
        self.begin_member(value).map(|()| self.count_member())
    }

    fn end_member(&mut self, value: &(impl Serialize + ?Sized)) -> Done {
        self.writer.value(value).map(|()| self.count_member())
    }

    fn field(&mut self, name: Name, value: &(impl Serialize + ?Sized)) -> Done {
        self.writer.probe.iter_mut().for_each(|probe| probe.on_field(name.as_bytes()));
        self.field_name(name)?;
        self.writer.value(value)
    }

    fn skipped_field(&mut self, name: Name) -> Done {
        self.field_name(name)?;
        Ok(self.writer.cbor.tag(SKIPPED)?.null()?.ok()?)
    }

    fn field_name(&mut self, name: Name) -> Done {
        self.written += 1;
        self.writer.name(name, Place { nth: self.written as u32 - 1, owner: self.owner })
    }

    #[inline]
    fn finish(self) -> Done {
        let Self { writer, len, written, run, outer, members, .. } = self;
        let fields = mem::replace(&mut writer.shape, outer).finish();
        writer.shape.write_u64(fields.wrapping_add(members));
        if let Some(run) = run {
            run.finish(writer.cbor.writer_mut());
        }
        match len {
            None => Ok(writer.cbor.end()?.ok()?),
            Some(len) if len == written => Ok(()),
            Some(len) => Err(Failure::new(format!("it announced {len} items but wrote {written}"))),
        }
    }
}

macro_rules! parts {
    ($kind:ident: $($method:ident($($name:ident)?) = $write:ident),* $(; $skip:ident)?) => {
        impl ser::$kind for Parts<'_> {
            type Ok = ();
            type Error = Failure;

            $(#[inline]
            fn $method<T: Serialize + ?Sized>(&mut self, $($name: Name,)? part: &T) -> Done {
                self.$write($($name,)? part)
            })*

            $(fn $skip(&mut self, name: Name) -> Done {
                self.skipped_field(name)
            })?

            #[inline]
            fn end(self) -> Done {
                self.finish()
            }
        }
    };
}

parts!(SerializeSeq: serialize_element() = member);
parts!(SerializeTuple: serialize_element() = element);
parts!(SerializeTupleStruct: serialize_field() = unnamed_field);
parts!(SerializeTupleVariant: serialize_field() = unnamed_field);
parts!(SerializeStruct: serialize_field(name) = field; skip_field);
parts!(SerializeStructVariant: serialize_field(name) = field; skip_field);

impl ser::SerializeMap for Parts<'_> {
    type Ok = ();
    type Error = Failure;

    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Done {
        self.begin_member(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Done {
        self.end_member(value)
    }

    fn end(self) -> Done {
        self.finish()
    }
}
