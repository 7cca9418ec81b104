//! Hands out the extents of one job's address space.
//!
//! An extent is a power of two long and aligned to its length, and a request gets the *lowest*
//! such place that is free. That one rule bounds fragmentation: see [`Demand::worst_case_bytes`].
//! Only threads' first extents are [scattered](Addresses::reserve_apart), over a part that the bound leaves out.
//!
//! Invariant: the free blocks are exactly the largest aligned blocks that no extent touches. They
//! depend only on which extents are out, never on history, so [`Addresses::claim`]ing the extents
//! that the directory lists rebuilds the very same allocator.

mod bound;
mod home;

pub use bound::Demand;
pub use home::home_class;

use std::collections::BTreeSet;
use tidewater_model::{EXTENT_SPACE, Extent, MIN_EXTENT_BYTES};

/// The largest class. The space is a row of blocks of this size.
pub const MAX_EXTENT_BYTES: u64 = 4 << 40;
pub const SPACE_BYTES: u64 = EXTENT_SPACE.end - EXTENT_SPACE.start;
/// The top of the space, over which first extents are scattered.
const SCATTER_BYTES: u64 = 16 << 40;

const CLASSES: usize = (MAX_EXTENT_BYTES / MIN_EXTENT_BYTES).ilog2() as usize + 1;
const _: () = assert!(
    EXTENT_SPACE.start.is_multiple_of(MAX_EXTENT_BYTES)
        && EXTENT_SPACE.end.is_multiple_of(MAX_EXTENT_BYTES)
);

/// What is free of one job's `EXTENT_SPACE`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Addresses {
    /// For each class, the bases of its free blocks.
    free: [BTreeSet<u64>; CLASSES],
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the extent of {:#x} bytes at {:#x} is malformed or already taken", .0.len, .0.base)]
pub struct NotFree(pub Extent);

impl Default for Addresses {
    fn default() -> Self {
        let mut free: [BTreeSet<u64>; CLASSES] = Default::default();
        free[CLASSES - 1].extend(EXTENT_SPACE.step_by(MAX_EXTENT_BYTES as usize));
        Self { free }
    }
}

impl Addresses {
    /// The lowest free extent of `len` bytes. `None` if there is none, or `len` is not a class.
    pub fn reserve(&mut self, len: u64) -> Option<Extent> {
        let base = *self.free[class_of(len)?..].iter().filter_map(BTreeSet::first).min()?;
        let extent = Extent { base, len };
        self.claim(extent).expect("the start of a free block is free");
        Some(extent)
    }

    /// An extent far from those of nearby numbers, so that a huge frame or a wild index finds nothing to overwrite.
    /// Each `salt` gives other places. If its places are crowded, it is the lowest free one.
    pub fn reserve_apart(&mut self, len: u64, salt: u64, number: u64) -> Option<Extent> {
        /// Any `n` successive multiples of the golden section lie over a `1 / 3n` of a turn apart.
        const GOLDEN: u64 = 0x9e37_79b9_7f4a_7c15;
        const ROOT_OF_TWO: u64 = 0x6a09_e667_f3bc_c909;
        const TRIES: u64 = 8;
        class_of(len)?;
        let first = salt.wrapping_add(number).wrapping_mul(GOLDEN);
        let mut bases = (0..TRIES).map(|nth| {
            let turn = first.wrapping_add(nth.wrapping_mul(ROOT_OF_TWO));
            (EXTENT_SPACE.end - SCATTER_BYTES + (turn >> (64 - SCATTER_BYTES.ilog2()))) & !(len - 1)
        });
        let is_free = |base| self.free_class_around(Extent { base, len }).is_some();
        let Some(base) = bases.find(|&it| [it - len, it, it + len].into_iter().all(is_free)) else {
            return self.reserve(len);
        };
        self.claim(Extent { base, len }).expect("it is free");
        Some(Extent { base, len })
    }

    /// Takes this very extent.
    pub fn claim(&mut self, extent: Extent) -> Result<(), NotFree> {
        let class = class_of(extent.len).ok_or(NotFree(extent))?;
        let found = self.free_class_around(extent).ok_or(NotFree(extent))?;
        self.free[found].remove(&block_at(extent.base, found));
        for half in class..found {
            self.free[half].insert(block_at(extent.base, half) ^ len_of(half));
        }
        Ok(())
    }

    /// Gives back an extent that was reserved or claimed.
    pub fn release(&mut self, extent: Extent) {
        assert!(self.free_class_around(extent).is_none(), "{extent:?} was released twice");
        let mut class = class_of(extent.len).expect("only whole extents are released");
        while class + 1 < CLASSES
            && self.free[class].remove(&(block_at(extent.base, class) ^ len_of(class)))
        {
            class += 1;
        }
        self.free[class].insert(block_at(extent.base, class));
    }

    pub fn reserved_bytes(&self) -> u64 {
        let free = |class: usize| self.free[class].len() as u64 * len_of(class);
        SPACE_BYTES - (0..CLASSES).map(free).sum::<u64>()
    }

    /// The class of the free block that holds all of `extent`.
    fn free_class_around(&self, extent: Extent) -> Option<usize> {
        let smallest = class_of(extent.len).filter(|_| extent.base.is_multiple_of(extent.len))?;
        (smallest..CLASSES).find(|&class| self.free[class].contains(&block_at(extent.base, class)))
    }
}

fn class_of(len: u64) -> Option<usize> {
    (len.is_power_of_two() && (MIN_EXTENT_BYTES..=MAX_EXTENT_BYTES).contains(&len))
        .then(|| (len / MIN_EXTENT_BYTES).ilog2() as usize)
}

fn len_of(class: usize) -> u64 {
    MIN_EXTENT_BYTES << class
}

/// The base of the block of this class that `address` lies in.
fn block_at(address: u64, class: usize) -> u64 {
    address & !(len_of(class) - 1)
}
