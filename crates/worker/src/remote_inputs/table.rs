//! Which ranges a worker knows to be cached, and which to ask for next.
//!
//! A reader that goes from one range into the next is read ahead for. Its window doubles whenever it has
//! to wait all the same, so a slow reader holds little.

use super::ranges::{CachedRange, MOST_REQUESTS, RangeRequest};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_model::ThreadId;

/// How many readers are followed, and how many finished ranges are told of at once.
const MOST_READERS: usize = 4096;
const MOST_FINISHED: usize = 64;

#[derive(Default)]
pub struct Table {
    cached: BTreeMap<u64, CachedRange>,
    /// The range in each slot. So `cached` is no larger than the node's cache.
    slots: BTreeMap<u64, u64>,
    wanted: BTreeMap<u64, Wanted>,
    /// Those that have yet to be asked for.
    unasked: VecDeque<u64>,
    /// For the range that each reader would enter next, how many it is read ahead.
    windows: BTreeMap<u64, u64>,
    finished: BTreeSet<u64>,
}

#[derive(Default)]
struct Wanted {
    waiters: BTreeSet<ThreadId>,
    stale: Option<u64>,
}

impl Table {
    pub fn find(&self, range: u64) -> Option<&CachedRange> {
        self.cached.get(&range)
    }

    pub fn want(&mut self, range: u64, waiter: Option<ThreadId>) {
        if !self.cached.contains_key(&range) {
            self.unasked.extend((!self.wanted.contains_key(&range)).then_some(range));
            self.wanted.entry(range).or_default().waiters.extend(waiter);
        }
    }

    /// This copy did not match its checksums.
    pub fn reject(&mut self, range: u64, serial: u64) {
        if self.find(range).is_some_and(|copy| copy.serial == serial) {
            self.cached.remove(&range);
            self.want(range, None);
            self.wanted.entry(range).or_default().stale = Some(serial);
        }
    }

    /// A reader is at the start of `range`, in an input whose last is `last`.
    pub fn enter(&mut self, range: u64, last: u64) {
        let Some(window) = self.windows.remove(&range) else { return };
        let growth = if self.cached.contains_key(&range) { 1 } else { 2 };
        let window = (growth * window).clamp(1, MOST_REQUESTS as u64 - 1);
        self.windows.extend((range < last).then_some((range + 1, window)));
        (range..=last.min(range + window)).for_each(|ahead| self.want(ahead, None));
    }

    /// A reader is at the end of `range`.
    pub fn finish(&mut self, range: u64, last: u64) {
        if self.windows.len() >= MOST_READERS {
            self.windows.clear();
        }
        if range < last {
            self.windows.entry(range + 1).or_default();
        }
        self.finished.insert(range);
    }

    /// Ranges that threads wait for go first.
    pub fn next_request(&mut self) -> Option<RangeRequest> {
        if self.wanted.len() - self.unasked.len() >= MOST_REQUESTS {
            return None;
        }
        let awaited = self.unasked.iter().position(|it| !self.wanted[it].waiters.is_empty());
        let range = self.unasked.remove(awaited.unwrap_or(0))?;
        let finished =
            std::iter::from_fn(|| self.finished.pop_first()).take(MOST_FINISHED).collect();
        Some(RangeRequest { range, stale: self.wanted[&range].stale, finished })
    }

    /// Returns the threads that were waiting for it.
    pub fn insert(&mut self, copy: CachedRange) -> BTreeSet<ThreadId> {
        if let Some(evicted) = self.slots.insert(copy.slot, copy.range)
            && self.find(evicted).is_some_and(|old| old.slot == copy.slot)
        {
            self.cached.remove(&evicted);
        }
        let waiters = self.wanted.remove(&copy.range).unwrap_or_default().waiters;
        self.cached.insert(copy.range, copy);
        waiters
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn asked(table: &mut Table) -> Vec<u64> {
        std::iter::from_fn(|| table.next_request()).map(|request| request.range).collect()
    }

    #[test]
    fn the_window_grows_only_while_the_reader_has_to_wait() {
        let mut table = Table::default();
        let go_into = |table: &mut Table, range| {
            table.finish(range - 1, 9);
            table.enter(range, 9);
            asked(table)
        };
        assert_eq!(go_into(&mut table, 1), [1, 2]);
        table.insert(CachedRange { range: 2, ..CachedRange::default() });
        assert_eq!(go_into(&mut table, 2), [3]);
        assert_eq!(go_into(&mut table, 3), [4, 5]);
        assert_eq!(go_into(&mut table, 4), [6, 7, 8]);
        assert_eq!(go_into(&mut table, 5), [9]);
    }

    #[test]
    fn a_range_that_is_waited_for_goes_first_once_a_request_is_free() {
        let mut table = Table::default();
        (0..40).for_each(|range| table.want(range, None));
        assert_eq!(asked(&mut table).len(), MOST_REQUESTS);
        table.want(99, Some(ThreadId(7)));
        table.insert(CachedRange::default());
        assert_eq!(asked(&mut table), [99]);
        let woken = table.insert(CachedRange { range: 99, ..CachedRange::default() });
        assert_eq!(woken, [ThreadId(7)].into());
        assert!(table.find(0).is_none(), "its slot has been taken");
    }
}
