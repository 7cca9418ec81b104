//! A set of pages, kept as runs.
//!
//! Invariant: runs are page-aligned, non-empty, sorted, and neither overlap nor touch.
//! Deserialising goes through the same constructor, so a peer cannot break this.

use crate::{HUGE_PAGE_BYTES, PAGE_BYTES};
use serde::{Deserialize, Serialize};
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>")]
pub struct PageSet(Vec<Range<u64>>);

impl PageSet {
    /// The runs of addresses, in order.
    pub fn runs(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|run| run.end - run.start).sum()
    }

    pub fn union(&self, other: &Self) -> Self {
        self.0.iter().chain(&other.0).cloned().collect()
    }

    pub fn intersection(&self, other: &Self) -> Self {
        self.difference(&self.difference(other))
    }

    pub fn difference(&self, other: &Self) -> Self {
        let mut left = Vec::new();
        for run in &self.0 {
            let mut start = run.start;
            let first = other.0.partition_point(|cut| cut.end <= start);
            for cut in other.0[first..].iter().take_while(|cut| cut.start < run.end) {
                if start < cut.start {
                    left.push(start..cut.start);
                }
                start = cut.end;
            }
            if start < run.end {
                left.push(start..run.end);
            }
        }
        Self(left)
    }

    /// Like [`PageSet::difference`], in place. It is quick when `other` spans few of the runs.
    pub fn remove(&mut self, other: &Self) {
        let (Some(first), Some(last)) = (other.0.first(), other.0.last()) else { return };
        let from = self.0.partition_point(|run| run.end <= first.start);
        let to = self.0.partition_point(|run| run.start < last.end);
        let left = Self(self.0[from..to].to_vec()).difference(other);
        self.0.splice(from..to, left.0);
    }

    /// Like [`PageSet::union`] with one range, in place.
    pub fn insert(&mut self, range: Range<u64>) {
        let from = self.0.partition_point(|run| run.end.saturating_add(PAGE_BYTES) <= range.start);
        let to = self
            .0
            .partition_point(|run| run.start < range.end.saturating_add(PAGE_BYTES))
            .max(from);
        let joined = Self::from_iter(self.0[from..to].iter().cloned().chain([range]));
        self.0.splice(from..to, joined.0);
    }

    /// The part that whole huge pages could map.
    pub fn whole_spans(&self) -> Self {
        let runs = self.0.iter().filter(|run| run.end - run.start >= HUGE_PAGE_BYTES);
        runs.map(|run| {
            run.start.next_multiple_of(HUGE_PAGE_BYTES)..run.end - run.end % HUGE_PAGE_BYTES
        })
        .collect()
    }

    /// Splits the set, in order, into sets of at most `bytes`, a whole number of pages.
    pub fn chunks(&self, bytes: u64) -> impl Iterator<Item = Self> + '_ {
        assert!(bytes > 0 && bytes.is_multiple_of(PAGE_BYTES));
        let mut runs = self.0.iter().cloned();
        let mut rest = None;
        std::iter::from_fn(move || {
            let (mut chunk, mut room) = (Vec::new(), bytes);
            while room > 0
                && let Some(run) = rest.take().or_else(|| runs.next())
            {
                let end = run.end.min(run.start.saturating_add(room));
                room -= end - run.start;
                chunk.push(run.start..end);
                rest = (end < run.end).then_some(end..run.end);
            }
            (!chunk.is_empty()).then_some(Self(chunk))
        })
    }
}

impl From<Vec<Range<u64>>> for PageSet {
    /// Every page that any of the ranges touches.
    fn from(mut ranges: Vec<Range<u64>>) -> Self {
        const MASK: u64 = !(PAGE_BYTES - 1);
        ranges.sort_by_key(|range| range.start);
        let mut runs: Vec<Range<u64>> = Vec::with_capacity(ranges.len());
        for range in ranges.into_iter().filter(|range| range.start < range.end.min(MASK)) {
            let run = range.start & MASK..range.end.saturating_add(!MASK) & MASK;
            match runs.last_mut() {
                Some(last) if run.start <= last.end => last.end = last.end.max(run.end),
                _ => runs.push(run),
            }
        }
        Self(runs)
    }
}

impl FromIterator<Range<u64>> for PageSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn set(bits: u64) -> PageSet {
        (0..64)
            .filter(|n| bits >> n & 1 == 1)
            .map(|n| n * PAGE_BYTES..(n + 1) * PAGE_BYTES)
            .collect()
    }

    proptest! {
        #[test]
        fn behaves_like_a_bitmap(a: u64, b: u64) {
            prop_assert_eq!(set(a).union(&set(b)), set(a | b));
            prop_assert_eq!(set(a).intersection(&set(b)), set(a & b));
            prop_assert_eq!(set(a).difference(&set(b)), set(a & !b));
            let mut inserted = set(a);
            set(b).runs().iter().for_each(|run| inserted.insert(run.clone()));
            prop_assert_eq!(inserted, set(a | b));
            let mut removed = set(a);
            removed.remove(&set(b & b << 1 & b >> 9));
            prop_assert_eq!(removed, set(a & !(b & b << 1 & b >> 9)));
        }

        #[test]
        fn chunks_hold_each_page_once(a: u64, pages in 1..9u64) {
            let chunks: Vec<_> = set(a).chunks(pages * PAGE_BYTES).collect();
            prop_assert!(chunks.iter().all(|chunk| chunk.bytes() <= pages * PAGE_BYTES));
            prop_assert_eq!(chunks.iter().map(PageSet::bytes).sum::<u64>(), set(a).bytes());
            prop_assert_eq!(chunks.iter().fold(set(0), |all, chunk| all.union(chunk)), set(a));
        }
    }
}
