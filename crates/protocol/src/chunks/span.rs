//! How a job's output names the parts of a delivered file that stay in their volumes.
//!
//! ```text
//! first chunk, or 0 for a hole: u64 │ skip: u64 │ len: u64        all little-endian
//! ```

use super::{CHUNK_BYTES, ChunkId};
use std::ops::Range;

/// `len` bytes of a row of chunks, from `skip` bytes into the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// `None` for zeros.
    pub first: Option<ChunkId>,
    pub skip: u64,
    pub len: u64,
}

impl Span {
    pub const BYTES: usize = 24;

    pub fn encode(self) -> Vec<u8> {
        [self.first.unwrap_or_default().0, self.skip, self.len].map(u64::to_le_bytes).concat()
    }

    /// Any bytes give a span whose sums do not overflow.
    pub fn decode(bytes: &[u8; Self::BYTES]) -> Self {
        let word = |nth: usize| u64::from_le_bytes(bytes.as_chunks().0[nth]).min(1 << 62);
        let first = Some(ChunkId(word(0))).filter(|first| first.0 > 0);
        Self { first, skip: word(1) % CHUNK_BYTES, len: word(2) }
    }

    pub fn chunks(self) -> Range<u64> {
        let count = (self.skip + self.len).div_ceil(CHUNK_BYTES);
        self.first.map_or(0..0, |first| first.0..first.0 + count)
    }

    /// Takes off what lies in its first chunk.
    pub fn take_piece(&mut self) -> Option<(Option<ChunkId>, Range<usize>)> {
        let (chunk, start, end) = (self.first, self.skip, CHUNK_BYTES.min(self.skip + self.len));
        let first = chunk.map(|it| ChunkId(it.0 + 1));
        *self = Self { first, skip: 0, len: self.len - (end - start) };
        (start < end).then_some((chunk, start as usize..end as usize))
    }
}
