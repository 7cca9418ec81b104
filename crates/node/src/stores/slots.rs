//! Decides which range lies in which slot of a cache's file.
//!
//! Most inputs are read once. So a range that has been asked for only once, and read to its end, soon gives
//! up its slot, and a stream of any length takes only a few. The others stay until room runs out, and
//! then the one that was asked for longest ago goes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_worker::host::CachedRange;

/// For other readers that are close behind.
const FINISHED_KEPT: usize = 8;
const MOST_REMEMBERED: usize = 1 << 16;

#[derive(Default)]
pub struct Slots {
    cached: BTreeMap<u64, Entry>,
    /// The cached ranges by when they were last asked for.
    by_use: BTreeMap<u64, u64>,
    finished: VecDeque<u64>,
    /// Ranges that were cached earlier.
    evicted: BTreeSet<u64>,
    free: BTreeSet<u64>,
    /// How many have ever been in use.
    len: u64,
    clock: u64,
}

struct Entry {
    copy: CachedRange,
    used_at: u64,
    is_popular: bool,
}

impl Slots {
    /// How many are filled, or being filled.
    pub fn in_use(&self) -> u64 {
        self.len - self.free.len() as u64
    }

    /// Drops the copy instead if its serial is `stale`.
    pub fn find(&mut self, range: u64, stale: Option<u64>) -> Option<CachedRange> {
        let copy = self.remove(range)?;
        if stale == Some(copy.serial) {
            self.release(copy.slot);
            return None;
        }
        Some(self.put(copy))
    }

    pub fn finish(&mut self, range: u64) {
        if self.cached.get(&range).is_some_and(|it| !it.is_popular)
            && !self.finished.contains(&range)
        {
            self.finished.push_back(range);
        }
    }

    /// A slot to fill, which must then be [inserted](Self::insert) or [released](Self::release).
    /// `None` if `most` are all being filled.
    pub fn take(&mut self, most: u64) -> Option<u64> {
        if self.in_use() >= most {
            return self.evict();
        }
        let finished = (self.finished.len() > FINISHED_KEPT).then(|| self.evict()).flatten();
        finished.or_else(|| self.free.pop_first()).or_else(|| {
            self.len += 1;
            Some(self.len - 1)
        })
    }

    pub fn release(&mut self, slot: u64) {
        self.free.insert(slot);
    }

    pub fn insert(&mut self, range: u64, slot: u64, checksums: Vec<u64>) -> CachedRange {
        self.put(CachedRange { range, slot, serial: self.clock, checksums })
    }

    /// Frees a slot, if more than `most` are in use.
    pub fn shrink(&mut self, most: u64) -> Option<u64> {
        (self.in_use() > most).then(|| self.evict())?.inspect(|&slot| self.release(slot))
    }

    fn evict(&mut self) -> Option<u64> {
        let range = *self.finished.front().or(self.by_use.values().next())?;
        self.remove(range).map(|copy| copy.slot)
    }

    fn put(&mut self, copy: CachedRange) -> CachedRange {
        self.clock += 1;
        self.by_use.insert(self.clock, copy.range);
        let is_popular = self.evicted.remove(&copy.range);
        self.cached
            .insert(copy.range, Entry { copy: copy.clone(), used_at: self.clock, is_popular });
        copy
    }

    fn remove(&mut self, range: u64) -> Option<CachedRange> {
        let Entry { copy, used_at, .. } = self.cached.remove(&range)?;
        self.by_use.remove(&used_at);
        self.finished.retain(|&other| other != range);
        if self.evicted.len() >= MOST_REMEMBERED {
            self.evicted.clear();
        }
        self.evicted.insert(range);
        Some(copy)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many had to be fetched.
    fn read(slots: &mut Slots, ranges: std::ops::Range<u64>) -> usize {
        let is_fetched = |&range: &u64| {
            let is_absent = slots.find(range, None).is_none();
            if is_absent {
                let slot = slots.take(50).unwrap();
                slots.insert(range, slot, Vec::new());
            }
            slots.finish(range);
            is_absent
        };
        ranges.filter(is_fetched).count()
    }

    #[test]
    fn a_stream_takes_few_slots_and_does_not_push_out_what_is_read_again() {
        let mut slots = Slots::default();
        read(&mut slots, 1000..2000);
        assert_eq!(slots.len, FINISHED_KEPT as u64 + 1);
        assert_eq!([(); 3].map(|()| read(&mut slots, 0..30) > 0), [true, true, false]);
        read(&mut slots, 2000..3000);
        assert_eq!(read(&mut slots, 0..30), 0);
    }

    #[test]
    fn the_bound_holds_and_a_damaged_copy_is_not_served_again() {
        let mut slots = Slots::default();
        (0..3).for_each(|_| _ = read(&mut slots, 0..200));
        assert_eq!(slots.len, 50);
        let serial = slots.find(199, None).unwrap().serial;
        assert!(
            slots.find(199, Some(serial + 1)).is_some() && slots.find(199, Some(serial)).is_none()
        );
        while slots.shrink(5).is_some() {}
        assert_eq!(slots.in_use(), 5);
    }
}
