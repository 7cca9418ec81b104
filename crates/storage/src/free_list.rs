//! Which slots of the heap are free. A slot is room for one page.
//!
//! Invariants: gaps lie below `end`, and touch neither it nor one another. Slots are taken for writing only
//! from blocks of the disk that are wholly free.

use crate::DiskBlock;
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The slots of a buffer for reading, or for gathering small writes.
pub const BLOCK_SLOTS: u64 = 64;
/// The most slots that are allocated or written at once. Requests of 512 KiB come near the
/// disk's full speed, yet a log sync that queues behind one hardly notices.
pub const MOST_SLOTS: u64 = 128;

#[derive(Debug)]
pub struct FreeList {
    disk_block: DiskBlock,
    /// From each gap's start to its end.
    gaps: BTreeMap<u64, u64>,
    /// How many slots of each gap can be written, counted up to `MOST_SLOTS`, and its start.
    by_fit: BTreeSet<(u64, u64)>,
    end: u64,
    used: u64,
}

impl FreeList {
    /// Everything is free but `used`, whose ranges do not overlap.
    pub fn around(mut used: Vec<Range<u64>>, disk_block: DiskBlock) -> Self {
        used.sort_by_key(|range| range.start);
        let (gaps, by_fit) = Default::default();
        let mut list = Self { disk_block, gaps, by_fit, end: 0, used: 0 };
        for range in used {
            assert!(range.start >= list.end, "two checkpoints claim heap slot {}", range.start);
            list.insert(list.end..range.start);
            list.end = range.end;
            list.used += range.end - range.start;
        }
        list
    }

    pub fn used(&self) -> u64 {
        self.used
    }

    /// Takes the gap that fits best. Among those that hold `MOST_SLOTS` it takes the lowest, which
    /// keeps the file short and successive writes adjacent.
    pub fn take(&mut self, slots: u64) -> Range<u64> {
        assert!((1..=MOST_SLOTS).contains(&slots));
        let gap = self.by_fit.range((slots, 0)..).next().map(|it| it.1);
        let start = gap.unwrap_or(self.end).next_multiple_of(self.disk_block.pages());
        match gap {
            Some(gap) => self.take_from_gap(gap, start..start + slots),
            None => {
                self.insert(self.end..start);
                (self.end, self.used) = (start + slots, self.used + slots);
                start..self.end
            }
        }
    }

    /// Takes up to `most` slots of the first gap that reaches past `slot`.
    pub fn take_next_gap(&mut self, slot: u64, most: u64) -> Option<Range<u64>> {
        let around = self.gaps.range(..slot).next_back().filter(|(_, end)| **end > slot);
        let (&start, &end) = around.or_else(|| self.gaps.range(slot..).next())?;
        let from = start.max(slot);
        Some(self.take_from_gap(start, from..end.min(from + most)))
    }

    pub fn give(&mut self, mut range: Range<u64>) {
        self.used -= range.end - range.start;
        if let Some((&start, &end)) = self.gaps.range(..range.start).next_back()
            && end == range.start
        {
            range.start = self.remove(start).start;
        }
        if self.gaps.contains_key(&range.end) {
            range.end = self.remove(range.end).end;
        }
        if range.end == self.end {
            self.end = range.start;
        } else {
            self.insert(range);
        }
    }

    /// Takes everything from the last slot in use up to `end`.
    pub fn take_tail(&mut self, end: u64) -> Option<Range<u64>> {
        let tail = Some(self.end..end).filter(|tail| !tail.is_empty())?;
        self.used += end - self.end;
        self.end = end;
        Some(tail)
    }

    fn take_from_gap(&mut self, start: u64, slots: Range<u64>) -> Range<u64> {
        let gap = self.remove(start);
        self.insert(gap.start..slots.start);
        self.insert(slots.end..gap.end);
        self.used += slots.end - slots.start;
        slots
    }

    fn fit(&self, gap: &Range<u64>) -> (u64, u64) {
        let whole = self.disk_block.whole_within(gap);
        ((whole.end - whole.start).min(MOST_SLOTS), gap.start)
    }

    fn insert(&mut self, gap: Range<u64>) {
        if !gap.is_empty() {
            self.gaps.insert(gap.start, gap.end);
            self.by_fit.insert(self.fit(&gap));
        }
    }

    fn remove(&mut self, start: u64) -> Range<u64> {
        let end = self.gaps.remove(&start).expect("the caller has just seen this gap");
        self.by_fit.remove(&self.fit(&(start..end)));
        start..end
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn no_slot_is_given_out_twice_and_all_come_back(
            steps in prop::collection::vec((0..7u8, 1..=MOST_SLOTS, 0..999usize), 1..200),
            block in prop::sample::select(&DiskBlock::ALL[..]),
        ) {
            let (mut list, mut held) = (FreeList::around(Vec::new(), block), Vec::<Range<u64>>::new());
            for (kind, slots, pick) in steps {
                match kind {
                    0 | 1 if !held.is_empty() => list.give(held.swap_remove(pick % held.len())),
                    2 => held.extend(list.take_next_gap(pick as u64, slots)),
                    3 => held.extend(list.take_tail(pick as u64)),
                    _ => {
                        let new = list.take(slots);
                        let end = new.end.next_multiple_of(block.pages());
                        prop_assert_eq!(new.start % block.pages(), 0);
                        prop_assert!(held.iter().all(|it| it.end <= new.start || it.start >= end));
                        held.push(new)
                    }
                }
                let rebuilt = FreeList::around(held.clone(), block);
                prop_assert_eq!(&rebuilt.gaps, &list.gaps);
                prop_assert_eq!((rebuilt.used, rebuilt.end), (list.used, list.end));
            }
        }
    }
}
