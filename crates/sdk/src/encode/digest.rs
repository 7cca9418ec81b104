//! A hash of what a message says: its numbers, its texts, and the names and places of its parts.
//!
//! The order within an array or a map is left out, since a hash table comes back in another.

use super::de::{Doubts, Names};
use super::shape::Shape;
use super::{Failure, NAME, PACKED_F32, PACKED_F64, PACKED_U8, SENDER};
use minicbor::Decoder;
use minicbor::data::Type;
use std::hash::{Hash, Hasher};

/// The values of senders and of unread fields do not count. If variants may have been swapped, order does.
pub(super) fn digest(bytes: &[u8], doubts: &Doubts) -> Result<u64, Failure> {
    Ok(Walk { cbor: Decoder::new(bytes), names: Names::default(), doubts }.item()?.hash)
}

struct Walk<'a> {
    cbor: Decoder<'a>,
    names: Names<'a>,
    doubts: &'a Doubts<'a>,
}

struct Item {
    hash: u64,
    /// How many elements of its array it stands for.
    count: u64,
    is_ignored_name: bool,
}

impl Item {
    fn of(value: impl Hash) -> Self {
        let mut hash = Shape::default();
        // These are added up, so the last word needs more mixing than one round gives.
        (1u64, value, 0u64, 0u64).hash(&mut hash);
        Self { hash: hash.finish(), count: 1, is_ignored_name: false }
    }

    fn of_run<const N: usize>(bytes: &[u8], read: impl Fn([u8; N]) -> u64) -> Self {
        let hashes = bytes.as_chunks().0.iter().map(|&number| Self::of(read(number)).hash);
        let count = hashes.len() as u64;
        Self { hash: hashes.fold(0, u64::wrapping_add), count, is_ignored_name: false }
    }
}

impl Walk<'_> {
    fn item(&mut self) -> Result<Item, Failure> {
        let (start, cbor) = (self.cbor.position(), &mut self.cbor);
        Ok(match cbor.datatype()? {
            Type::U8 => Item::of(cbor.u64()?),
            Type::F32 => Item::of(u64::from(cbor.f32()?.to_bits())),
            Type::F64 => Item::of(cbor.f64()?.to_bits()),
            Type::Array | Type::ArrayIndef => {
                cbor.array().map(|len| self.parts(len, self.doubts.has_swapped, Self::item))??
            }
            Type::Map | Type::MapIndef => {
                cbor.map().map(|len| self.parts(len, false, Self::entry))??
            }
            Type::Tag => match cbor.tag()? {
                PACKED_U8 => Item::of_run(cbor.bytes()?, |[byte]| byte.into()),
                PACKED_F32 => Item::of_run(cbor.bytes()?, |it| u32::from_le_bytes(it).into()),
                PACKED_F64 => Item::of_run(cbor.bytes()?, u64::from_le_bytes),
                NAME => {
                    let name = self.names.read(cbor)?;
                    let is_ignored_name =
                        name.text == SENDER || self.doubts.unread_fields.contains(&name);
                    Item { is_ignored_name, ..Item::of(name) }
                }
                tag => Item::of((tag.as_u64(), self.item()?.hash)),
            },
            _ => {
                cbor.skip()?;
                Item::of(&cbor.input()[start..cbor.position()])
            }
        })
    }

    fn entry(&mut self) -> Result<Item, Failure> {
        let (key, value) = (self.item()?, self.item()?);
        Ok(Item::of((key.hash, if key.is_ignored_name { 0 } else { value.hash })))
    }

    fn parts(
        &mut self,
        len: Option<u64>,
        is_ordered: bool,
        part: fn(&mut Self) -> Result<Item, Failure>,
    ) -> Result<Item, Failure> {
        let (mut count, mut sum) = (0, 0u64);
        while len.is_none_or(|len| count < len) {
            if len.is_none() && self.cbor.datatype()? == Type::Break {
                self.cbor.set_position(self.cbor.position() + 1);
                break;
            }
            let item = part(self)?;
            let before = if is_ordered { Item::of(sum).hash } else { sum };
            (count, sum) = (count + item.count, before.wrapping_add(item.hash));
        }
        Ok(Item::of((count, sum)))
    }
}
