//! The free addresses of a thread's extents.
//!
//! Invariant: what `find` answers depends only on which addresses are free, so a replay, and a
//! thread that has moved, allocate exactly as the original did.

use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gaps {
    /// Start to end. Gaps neither overlap nor touch.
    by_start: BTreeMap<u64, u64>,
    /// Length and start.
    by_len: BTreeSet<(u64, u64)>,
}

impl Gaps {
    /// The top of the smallest gap that holds `len`, which keeps mappings clear of `brk`.
    pub fn find(&self, len: u64) -> Option<Range<u64>> {
        let &(gap_len, start) = self.by_len.range((len, 0)..).next()?;
        Some(start + gap_len - len..start + gap_len)
    }

    pub fn all(&self) -> impl Iterator<Item = Range<u64>> {
        self.by_start.iter().map(|(&start, &end)| start..end)
    }

    pub fn contains(&self, range: &Range<u64>) -> bool {
        self.around(range.start).is_some_and(|gap| range.end <= gap.end)
    }

    /// The gap that `address` is in.
    pub fn around(&self, address: u64) -> Option<Range<u64>> {
        let (&start, &end) = self.by_start.range(..=address).next_back()?;
        (address < end).then_some(start..end)
    }

    /// Takes a range that is free.
    pub fn take(&mut self, range: Range<u64>) {
        let gap = self.around(range.start).filter(|gap| range.end <= gap.end);
        let gap = gap.expect("only free addresses are taken");
        self.remove(&gap);
        self.insert(gap.start..range.start);
        self.insert(range.end..gap.end);
    }

    /// Frees a range that is not free.
    pub fn give(&mut self, mut range: Range<u64>) {
        for gap in [self.around(range.start - 1), self.around(range.end)].into_iter().flatten() {
            self.remove(&gap);
            range = range.start.min(gap.start)..range.end.max(gap.end);
        }
        self.insert(range);
    }

    fn insert(&mut self, gap: Range<u64>) {
        if !gap.is_empty() {
            self.by_start.insert(gap.start, gap.end);
            self.by_len.insert((gap.end - gap.start, gap.start));
        }
    }

    fn remove(&mut self, gap: &Range<u64>) {
        self.by_start.remove(&gap.start);
        self.by_len.remove(&(gap.end - gap.start, gap.start));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn never_hands_an_address_out_twice_and_heals_completely(
            steps in prop::collection::vec((1..40u64, any::<prop::sample::Index>(), any::<bool>()), 0..200),
        ) {
            let mut gaps = Gaps::default();
            gaps.give(1..1000);
            let whole = gaps.clone();
            let mut held: Vec<Range<u64>> = Vec::new();
            for (len, which, frees) in steps {
                if frees && !held.is_empty() {
                    gaps.give(held.swap_remove(which.index(held.len())));
                } else if let Some(new) = gaps.find(len) {
                    prop_assert!(held.iter().all(|old| old.end <= new.start || new.end <= old.start));
                    gaps.take(new.clone());
                    held.push(new);
                }
            }
            held.into_iter().for_each(|range| gaps.give(range));
            prop_assert_eq!(gaps, whole);
        }
    }
}
