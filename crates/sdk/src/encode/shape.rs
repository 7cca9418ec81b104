//! A hash of all that serde tells a serialiser about a value's types: their names, their fields and the widths of numbers.
//!
//! serde never says which variant of an untagged enum it writes, but variants nearly always differ in these.

use std::hash::Hasher;

#[derive(Clone, Copy, Default)]
pub(super) struct Shape(u64);

impl Shape {
    #[inline]
    pub fn add_type<T: ?Sized>(&mut self) {
        self.add_name(std::any::type_name::<T>());
    }

    #[inline]
    pub fn add_name(&mut self, name: &str) {
        self.write(name.as_bytes());
    }
}

/// Unlike the standard hasher, this is simple enough for the compiler to work out a constant name's hash.
impl Hasher for Shape {
    #[inline]
    fn write(&mut self, bytes: &[u8]) {
        let (mut hash, (words, rest)) = (Self(bytes.len() as u64), bytes.as_chunks());
        words.iter().for_each(|&word| hash.write_u64(u64::from_le_bytes(word)));
        hash.write_u64(rest.iter().fold(0, |word, &byte| word << 8 | u64::from(byte)));
        self.write_u64(hash.0);
    }

    #[inline]
    fn write_u64(&mut self, word: u64) {
        self.0 = (self.0 ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
    }

    #[inline]
    fn finish(&self) -> u64 {
        self.0
    }
}
