//! Checksums of the blocks of a job's file, by which a worker checks what it reads from the disk.
//!
//! The node makes them from the bytes whose digest it has checked, and they stay in memory. So this
//! is also where it learns how much of a program is loaded, which the disk could not be trusted to say.

use crate::program::end_of_segments;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub const BLOCK_BYTES: usize = 64 << 10;
/// Linkers put a program's headers within this much of its start.
const HEAD_BYTES: usize = 4 << 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Checksums {
    /// Four bytes for each block.
    sums: Bytes,
    file_bytes: u64,
    loaded_bytes: u64,
}

impl Checksums {
    pub fn of(file: &[u8]) -> Self {
        let mut builder = ChecksumsBuilder::default();
        builder.update(file);
        builder.finish()
    }

    pub fn file_bytes(&self) -> u64 {
        self.file_bytes
    }

    /// The size of the file, in whole blocks.
    pub fn most_bytes(&self) -> u64 {
        (self.sums.len() / 4 * BLOCK_BYTES) as u64
    }

    /// The whole blocks up to the end of a program's segments. If it has no headers, that is all of the file.
    pub fn loaded_bytes(&self) -> u64 {
        self.loaded_bytes
    }

    pub fn admit(&self, nth: usize, block: &[u8]) -> bool {
        self.sums.as_chunks().0.get(nth) == Some(&shorten(xxh3_64(block)))
    }
}

/// Takes a file's bytes in order, in pieces of any size.
#[derive(Default)]
pub struct ChecksumsBuilder {
    head: Vec<u8>,
    done: Vec<u8>,
    block: Xxh3Default,
    block_bytes: usize,
}

impl ChecksumsBuilder {
    pub fn update(&mut self, mut bytes: &[u8]) {
        self.head.extend(bytes.iter().take(HEAD_BYTES - self.head.len()));
        while !bytes.is_empty() {
            let (part, rest) = bytes.split_at(bytes.len().min(BLOCK_BYTES - self.block_bytes));
            self.block.update(part);
            self.block_bytes += part.len();
            if self.block_bytes == BLOCK_BYTES {
                self.end_block();
            }
            bytes = rest;
        }
    }

    pub fn finish(mut self) -> Checksums {
        let file_bytes = (self.done.len() / 4 * BLOCK_BYTES + self.block_bytes) as u64;
        if self.block_bytes > 0 {
            self.end_block();
        }
        let most_bytes = (self.done.len() / 4 * BLOCK_BYTES) as u64;
        let end = end_of_segments(&self.head, most_bytes).unwrap_or(most_bytes);
        let loaded_bytes = end.next_multiple_of(BLOCK_BYTES as u64);
        Checksums { sums: self.done.into(), file_bytes, loaded_bytes }
    }

    fn end_block(&mut self) {
        self.done.extend(shorten(self.block.digest()));
        self.block.reset();
        self.block_bytes = 0;
    }
}

fn shorten(hash: u64) -> [u8; 4] {
    (hash as u32).to_le_bytes()
}

#[test]
fn checksums_admit_each_block_however_the_file_was_cut_and_no_damaged_one() {
    let file = Vec::from_iter((0..2 * BLOCK_BYTES + 5).map(|at| (at % 251) as u8));
    let mut builder = ChecksumsBuilder::default();
    file.chunks(50_000).for_each(|piece| builder.update(piece));
    let checksums = builder.finish();
    for (nth, block) in file.chunks(BLOCK_BYTES).enumerate() {
        assert!(checksums.admit(nth, block));
        assert!(!checksums.admit(nth, &[&[block[0] ^ 1], &block[1..]].concat()));
    }
    assert!(!checksums.admit(3, &[]));
}
