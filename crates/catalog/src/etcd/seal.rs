//! A checksum on each value that the catalog keeps in etcd, whose own database has none.
//!
//! ```text
//! | value | crc32c of the key and the value:4 |
//! ```

use super::api::{KeyValue, Op};
use crate::Error;
use bytes::Bytes;

pub(super) fn put(key: &str, value: &[u8]) -> Op {
    Op::put(key, seal(key, value))
}

pub(super) fn open(pair: &KeyValue) -> Result<Bytes, Error> {
    match pair.value.split_last_chunk() {
        Some((value, sum)) if *sum == checksum(&pair.key, value) => Ok(pair.value.slice_ref(value)),
        _ => Err(Error::Damaged(format!("{} fails its checksum", pair.key))),
    }
}

fn seal(key: &str, value: &[u8]) -> Vec<u8> {
    [value, &checksum(key, value)].concat()
}

fn checksum(key: &str, value: &[u8]) -> [u8; 4] {
    crc32c::crc32c_append(crc32c::crc32c(key.as_bytes()), value).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_flipped_bit_is_believed_and_no_value_under_another_key() {
        let opened = |key: &str, value: Vec<u8>| {
            open(&KeyValue { key: key.into(), value: value.into(), ..KeyValue::default() }).ok()
        };
        let sealed = seal("log/2", b"value");
        assert_eq!(opened("log/2", sealed.clone()).unwrap(), "value");
        assert_eq!(opened("log/3", sealed.clone()), None);
        for bit in 0..8 * sealed.len() {
            let mut flipped = sealed.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(opened("log/2", flipped), None);
        }
    }
}
