//! Which blocks a [cache](crate::file_cache) has, which to free next, and which spans may become huge pages.
//!
//! Invariant: a span that may be a huge page is freed whole. The kernel would turn a part of one to zeros,
//! which threads could then read.

use crate::checksums::BLOCK_BYTES;
use crate::kernel::huge_pages::span;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use tidewater_model::HUGE_PAGE_BYTES;

const _: () = assert!(HUGE_PAGE_BYTES == u32::BITS as u64 * BLOCK_BYTES as u64);

/// Blocks and spans are known by their offsets. The node may have freed any of them.
#[derive(Default)]
pub struct CachedBlocks {
    oldest_first: VecDeque<u64>,
    /// A bit for each block that a span has been given since it was last full.
    filling: BTreeMap<u64, u32>,
    /// The addresses of the spans that have been full, and of those of them that are yet to be promoted.
    full: BTreeMap<u64, u64>,
    to_promote: BTreeMap<u64, u64>,
}

/// A block's span, and its bit there.
fn place(offset: u64) -> (u64, u32) {
    let within = offset % HUGE_PAGE_BYTES;
    (offset - within, 1 << (within / BLOCK_BYTES as u64))
}

impl CachedBlocks {
    /// `address` is given if the block's span may become a huge page.
    pub fn add(&mut self, offset: u64, address: Option<u64>) {
        self.oldest_first.push_back(offset);
        let Some(address) = address else { return };
        let (start, bit) = place(offset);
        let bits = self.filling.entry(start).or_default();
        *bits |= bit;
        if *bits == u32::MAX {
            self.filling.remove(&start);
            self.full.insert(start, address - (offset - start));
            self.to_promote.insert(start, address - (offset - start));
        }
    }

    /// What to free, if there are more than `most_blocks`.
    pub fn take_surplus(&mut self, most_blocks: usize) -> Option<Range<u64>> {
        let offset =
            (self.oldest_first.len() > most_blocks).then(|| self.oldest_first.pop_front())??;
        let (start, bit) = place(offset);
        let is_whole = self.full.remove(&start).is_some();
        self.to_promote.remove(&start);
        let kept = self.filling.remove(&start).map(|bits| bits & !bit);
        self.filling.extend(kept.filter(|&bits| bits != 0 && !is_whole).map(|bits| (start, bits)));
        Some(if is_whole { span(start) } else { offset..offset + BLOCK_BYTES as u64 })
    }

    /// The address of a full span.
    pub fn next_to_promote(&mut self) -> Option<u64> {
        // The last are the least likely to be freed soon.
        self.to_promote.pop_last().map(|(_, address)| address)
    }

    pub fn promote_all_again(&mut self) {
        self.to_promote = self.full.clone();
    }
}

#[test]
fn a_span_that_has_been_full_is_freed_whole_and_not_promoted_afterwards() {
    let (mut blocks, block) = (CachedBlocks::default(), BLOCK_BYTES as u64);
    let add = |blocks: &mut CachedBlocks, which: Range<u64>| {
        which.for_each(|nth| blocks.add(nth * block, Some((1 << 40) + nth * block)))
    };
    add(&mut blocks, 0..31);
    assert_eq!(blocks.take_surplus(31), None);
    assert_eq!(blocks.take_surplus(30), Some(0..block));
    add(&mut blocks, 31..32);
    assert_eq!(blocks.next_to_promote(), None);
    add(&mut blocks, 0..1);
    assert_eq!(blocks.next_to_promote(), Some(1 << 40));
    // Two runners may both put a block in.
    add(&mut blocks, 0..1);
    blocks.promote_all_again();
    assert_eq!(blocks.take_surplus(30), Some(span(0)));
    assert_eq!(blocks.next_to_promote(), None);
}
