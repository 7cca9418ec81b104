//! The address space that each job has to itself, the same in all its workers.
//!
//! ```text
//! 0               1 TiB          4 TiB                              84 TiB       85 TiB         128 TiB
//! │ fixed, gate … │ input files  │ extents, each owned by one thread │ late files │ the worker's own │
//! ```

use serde::{Deserialize, Serialize};
use std::ops::Range;

pub const PAGE_BYTES: u64 = 4096;
pub const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// A CPU's TLB covers most of a smaller heap or input, so that is not given huge pages.
pub const LARGE_MEMORY_BYTES: u64 = 16 << 20;
/// For programs that are linked at fixed addresses. A thread has it only if it has a process to itself.
pub const FIXED_EXTENT: Extent = Extent { base: 1 << 20, len: (16 << 30) - (1 << 20) };
/// For children that run inline, and so never leave their worker.
pub const INLINE_SPACE: Range<u64> = 1 << 38..1 << 40;
pub const INPUT_SPACE: Range<u64> = 1 << 40..4 << 40;
pub const EXTENT_SPACE: Range<u64> = 4 << 40..84 << 40;
/// For [late files](crate::late). The kernel loads no position-independent executable below its end.
pub const LATE_SPACE: Range<u64> = 84 << 40..85 << 40;

/// The smallest size class. Every class is a power of two.
pub const MIN_EXTENT_BYTES: u64 = 64 << 20;

/// Addresses reserved for one thread on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Extent {
    pub base: u64,
    pub len: u64,
}

impl Extent {
    /// The size class that holds `bytes`, if any can.
    pub fn class_for(bytes: u64) -> Option<u64> {
        bytes.max(MIN_EXTENT_BYTES).checked_next_power_of_two()
    }

    pub fn range(self) -> Range<u64> {
        self.base..self.base + self.len
    }
}
