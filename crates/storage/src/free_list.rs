//! Which slots of the heap are free. A slot is room for one page.
//!
//! Invariant: gaps lie below `end`, and touch neither it nor one another.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

/// The most slots that are allocated or written at once. Requests of 256 KiB reach the
/// disk's full speed, yet a log sync that queues behind a few of them hardly notices.
pub const BLOCK_SLOTS: u64 = 64;

#[derive(Debug, Default)]
pub struct FreeList {
    /// From each gap's start to its end.
    gaps: BTreeMap<u64, u64>,
    /// Each gap's length, counted up to a block, and its start.
    by_fit: BTreeSet<(u64, u64)>,
    end: u64,
    used: u64,
}

impl FreeList {
    /// Everything is free but `used`, whose ranges do not overlap.
    pub fn around(mut used: Vec<Range<u64>>) -> Self {
        used.sort_by_key(|range| range.start);
        let mut list = Self::default();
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

    /// Takes the gap that fits best. Among those that hold a block it takes the lowest, which
    /// keeps the file short and successive blocks adjacent.
    pub fn take(&mut self, slots: u64) -> Range<u64> {
        assert!((1..=BLOCK_SLOTS).contains(&slots));
        match self.by_fit.range((slots, 0)..).next() {
            Some(&(_, start)) => self.take_from_gap(start, slots),
            None => {
                self.end += slots;
                self.used += slots;
                self.end - slots..self.end
            }
        }
    }

    /// Takes up to `most` slots of the first gap that reaches past `slot`.
    pub fn take_next_gap(&mut self, slot: u64, most: u64) -> Option<Range<u64>> {
        let around = self.gaps.range(..slot).next_back().filter(|(_, end)| **end > slot);
        let (&start, &end) = around.or_else(|| self.gaps.range(slot..).next())?;
        let from = start.max(slot);
        self.remove(start);
        self.insert(start..from);
        self.insert(from..end);
        Some(self.take_from_gap(from, most.min(end - from)))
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

    fn take_from_gap(&mut self, start: u64, slots: u64) -> Range<u64> {
        let gap = self.remove(start);
        self.insert(start + slots..gap.end);
        self.used += slots;
        start..start + slots
    }

    fn insert(&mut self, gap: Range<u64>) {
        if !gap.is_empty() {
            self.gaps.insert(gap.start, gap.end);
            self.by_fit.insert(((gap.end - gap.start).min(BLOCK_SLOTS), gap.start));
        }
    }

    fn remove(&mut self, start: u64) -> Range<u64> {
        let end = self.gaps.remove(&start).expect("the caller has just seen this gap");
        self.by_fit.remove(&((end - start).min(BLOCK_SLOTS), start));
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
            steps in prop::collection::vec((0..7u8, 1..=BLOCK_SLOTS, 0..999usize), 1..200),
        ) {
            let (mut list, mut held) = (FreeList::default(), Vec::new());
            for (kind, slots, pick) in steps {
                match kind {
                    0 | 1 if !held.is_empty() => list.give(held.swap_remove(pick % held.len())),
                    2 => held.extend(list.take_next_gap(pick as u64, slots)),
                    3 => held.extend(list.take_tail(pick as u64)),
                    _ => held.push(list.take(slots)),
                }
                let rebuilt = FreeList::around(held.clone());
                prop_assert_eq!(&rebuilt.gaps, &list.gaps);
                prop_assert_eq!((rebuilt.used, rebuilt.end), (list.used, list.end));
            }
        }
    }
}
