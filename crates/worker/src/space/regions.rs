//! What a thread has mapped, and with what protection: its own view of its memory.

use super::Family;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, num::NonZeroU64, ops::Range};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// `PROT_*` bits. If any is set, `PROT_READ` is.
    pub protection: i32,
    /// Whether it counts towards the thread's memory: it does once it could hold anything.
    pub charged: bool,
    /// It stands for a file or for shared memory. Linux would read such pages again after they were
    /// discarded, so here they are never discarded.
    pub lasting: bool,
    /// It is a copy of a file that was mapped as shared, so a store to it would be lost.
    pub shares_file: bool,
    /// It is a [window](super::windows) on the input that lies this far below it, wrapping round.
    #[serde(skip)]
    pub window: Option<NonZeroU64>,
    /// Whose it is. That is set as it is mapped.
    #[serde(skip)]
    pub family: Family,
}

impl Access {
    pub const PLAIN: Self = Self {
        protection: libc::PROT_READ | libc::PROT_WRITE,
        charged: true,
        lasting: false,
        shares_file: false,
        window: None,
        family: Family::HOME,
    };

    pub fn new(protection: i32) -> Self {
        let known = protection & (libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC);
        let protection = if known == 0 { 0 } else { known | libc::PROT_READ };
        Self { protection, charged: protection & libc::PROT_WRITE != 0, ..Self::PLAIN }
    }

    /// Whether the thread can reach pages here, and pays for them.
    pub fn has_pages(self) -> bool {
        self.charged && self.protection != 0
    }

    /// Whether the kernel's mapping can be left as extents are made.
    pub fn is_plain(self) -> bool {
        self.protection == Self::PLAIN.protection
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Regions {
    /// Start to end and access. Neighbours with the same access are one region.
    map: BTreeMap<u64, (u64, Access)>,
    /// See [`Self::count_splits`]. It is kept up once that has been asked.
    #[serde(skip)]
    splits: Option<u64>,
}

impl Regions {
    pub fn is_empty(&self) -> bool {
        self.map.is_empty()
    }

    pub fn count(&self) -> u64 {
        self.map.len() as u64
    }

    /// At how many addresses a region that is not plain begins or ends. Each splits a mapping.
    pub fn count_splits(&mut self) -> u64 {
        let splits = self.splits.unwrap_or_else(|| {
            let protected = self.map.values().filter(|(_, access)| !access.is_plain());
            protected.map(|&(end, _)| 2 - u64::from(self.is_protected_from(end))).sum()
        });
        *self.splits.insert(splits)
    }

    /// Marks the region that begins at `start`, which has just been decoded.
    pub fn amend(&mut self, start: u64, mark: impl FnOnce(&mut Access)) {
        self.map.entry(start).and_modify(|(_, access)| mark(access));
    }

    fn is_protected_from(&self, start: u64) -> bool {
        self.map.get(&start).is_some_and(|(_, access)| !access.is_plain())
    }

    /// The splits that such a region does not share with a neighbour.
    fn own_splits(&self, range: Range<u64>, access: Access) -> u64 {
        if access.is_plain() {
            return 0;
        }
        let before = self.map.range(..range.start).next_back();
        let follows_one =
            before.is_some_and(|(_, (end, it))| *end == range.start && !it.is_plain());
        2 - u64::from(follows_one) - u64::from(self.is_protected_from(range.end))
    }

    fn put(&mut self, range: Range<u64>, access: Access) {
        self.splits = self.splits.map(|count| count + self.own_splits(range.clone(), access));
        self.map.insert(range.start, (range.end, access));
    }

    fn take(&mut self, start: u64) {
        let (end, access) = self.map.remove(&start).expect("it was found");
        self.splits = self.splits.map(|count| count - self.own_splits(start..end, access));
    }

    /// The parts of `range` that are mapped, in order.
    pub fn within(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, Access)> + '_ {
        let first =
            self.map.range(..=range.start).next_back().map_or(range.start, |(&start, _)| start);
        let parts = self.map.range(first..range.end.max(first));
        parts
            .map(move |(&start, &(end, access))| {
                (start.max(range.start)..end.min(range.end), access)
            })
            .filter(|(part, _)| !part.is_empty())
    }

    /// Adds a range of which no part is mapped.
    pub fn insert(&mut self, mut range: Range<u64>, access: Access) {
        if let Some((&start, &before)) = self.map.range(..range.start).next_back()
            && before == (range.start, access)
        {
            self.take(start);
            range.start = start;
        }
        if let Some(&(end, after)) = self.map.get(&range.end)
            && after == access
        {
            self.take(range.end);
            range.end = end;
        }
        self.put(range, access);
    }

    /// Removes whatever is mapped in `range`, and returns it.
    pub fn remove(&mut self, range: Range<u64>) -> Vec<(Range<u64>, Access)> {
        let parts: Vec<_> = self.within(range).collect();
        for (part, access) in &parts {
            let (&start, &(end, _)) =
                self.map.range(..=part.start).next_back().expect("it was found");
            self.take(start);
            for rest in
                [start..part.start, part.end..end].into_iter().filter(|rest| !rest.is_empty())
            {
                self.put(rest, *access);
            }
        }
        parts
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn behaves_like_a_table_of_pages(
            steps in prop::collection::vec((0..48u64, 1..16u64, prop::option::of(0..3)), 0..60),
        ) {
            let (mut regions, mut table) = (Regions::default(), [None; 64]);
            for (start, len, protection) in steps {
                regions.count_splits();
                let access = protection.map(Access::new);
                regions.remove(start..start + len);
                access.into_iter().for_each(|access| regions.insert(start..start + len, access));
                table[start as usize..][..len as usize].fill(access);
            }
            for (page, wanted) in (0..).zip(table) {
                prop_assert_eq!(regions.within(page..page + 1).next().map(|part| part.1), wanted);
            }
            let runs = table.chunk_by(|a, b| a == b).filter(|run| run[0].is_some()).count();
            prop_assert_eq!(regions.map.len(), runs);
            let protected = regions.map.iter().filter(|(_, (_, it))| !it.is_plain());
            let splits = BTreeSet::from_iter(protected.flat_map(|(&start, &(end, _))| [start, end]));
            prop_assert_eq!(regions.count_splits(), splits.len() as u64);
            regions.splits = None;
            prop_assert_eq!(regions.count_splits(), splits.len() as u64);
        }
    }
}
