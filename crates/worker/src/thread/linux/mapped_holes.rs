//! Keeps the holes of a large file from taking storage once a mapping has brought it into memory.
//!
//! A store makes no call, so only the bytes tell what is still a hole: each chunk's worth that is all zeros.

use crate::thread::Thread;
use std::ops::Range;
use tidewater_protocol::chunks::CHUNK_BYTES;

impl Thread {
    /// Chunks of the file have become blocks.
    pub(super) fn note_made_resident(&mut self, file: u64) {
        if self.first_free_storage().is_some() {
            self.system.additions.made_resident.insert(file);
        }
    }

    pub(super) fn may_have_mapped_holes(&self, file: u64) -> bool {
        self.system.additions.made_resident.contains(&file)
    }

    /// The whole length of the holes in the file's blocks that `range` touches.
    pub(super) fn mapped_hole_bytes(&mut self, file: u64, range: Range<u64>) -> u64 {
        let contents = &self.state.process.tree.contents[&file];
        if range.is_empty() || !self.may_have_mapped_holes(file) {
            return 0;
        }
        let end = contents.len.min(contents.capacity());
        (range.start / CHUNK_BYTES..range.end.min(end).div_ceil(CHUNK_BYTES))
            .map(|nth| nth * CHUNK_BYTES..end.min((nth + 1) * CHUNK_BYTES))
            .filter(|part| {
                contents.pieces(part.clone()).all(|(block, it)| self.space.is_zeros(block, it))
            })
            .map(|part| part.end - part.start)
            .sum()
    }

    /// What a write to `range` turns from holes into data.
    pub(super) fn filled_hole_bytes(&mut self, file: u64, range: Range<u64>) -> u64 {
        if !self.may_have_mapped_holes(file) {
            return 0;
        }
        let capacity = self.contents(file).capacity();
        // Such a write may wait halfway, and must then come to the same.
        if range.start < capacity && capacity < range.end {
            return capacity - range.start / CHUNK_BYTES * CHUNK_BYTES;
        }
        self.mapped_hole_bytes(file, range)
    }
}
