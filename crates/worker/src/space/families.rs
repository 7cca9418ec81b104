//! Lets several processes have memory in one thread's extents.
//!
//! Each `execve` takes fresh addresses, so its process can be in memory beside the others. Processes that
//! `fork` has made of one another are a *family*, and need the same addresses. So only one of them is in
//! place, and each of the others is a [`Snapshot`], whose pages lie in a block.
//!
//! Invariant: an address that is reserved for a family is never among the gaps.

use super::{Access, Block, Layout, Space};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{io, num::NonZeroU64, ops::Range};
use tidewater_model::{FIXED_EXTENT, PageSet};

/// The default is that of the thread's first program, which has the stack and the heap of its home.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Family(pub u64);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Families {
    /// Only its regions can be seen or changed.
    pub current: Family,
    /// What snapshots will need again, and the room of heaps.
    pub reserved: BTreeMap<Family, PageSet>,
    /// The parts of blocks that the running process has mapped.
    pub shared: Vec<Range<u64>>,
}

/// What a record holds beside the layout.
#[derive(Default, Serialize, Deserialize)]
pub struct SavedFamilies {
    families: Families,
    by_region: Vec<(u64, Family)>,
}

/// The memory of a process that is not in place.
#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    /// Each with its [`Access::window`].
    regions: Vec<(Range<u64>, Access, Option<NonZeroU64>)>,
    /// Empty, unless its family has that stack.
    home_stack: Range<u64>,
    /// That stack, and then each region that is charged.
    pages: Block,
}

impl Family {
    pub const HOME: Self = Self(0);
}

impl Snapshot {
    pub fn bytes(&self) -> u64 {
        self.pages.len()
    }

    /// Those that must be reserved for it. Fixed addresses are never among the gaps anyway.
    pub fn addresses(&self) -> impl Iterator<Item = Range<u64>> {
        let all = self.regions.iter().map(|(range, ..)| range.clone());
        all.filter(|range| !FIXED_EXTENT.range().contains(&range.start))
    }

    /// Each range that has contents, with its access and where those lie in the block.
    fn contents(&self) -> impl Iterator<Item = (Range<u64>, Access, u64)> {
        let charged = self.regions.iter().filter(|(_, access, _)| access.charged);
        let stack = Some((self.home_stack.clone(), Access::PLAIN)).filter(|it| !it.0.is_empty());
        let mut end = self.pages.0.start;
        stack.into_iter().chain(charged.map(|it| (it.0.clone(), it.1))).map(
            move |(range, access)| {
                let start = end;
                end += range.end - range.start;
                (range, access, start)
            },
        )
    }
}

impl Layout {
    pub fn save_families(&self) -> SavedFamilies {
        let all = self.regions.within(0..u64::MAX).map(|(range, it)| (range.start, it.family));
        let by_region = all.filter(|(_, family)| *family != Family::HOME).collect();
        SavedFamilies { families: self.families.clone(), by_region }
    }

    pub fn restore_families(&mut self, saved: SavedFamilies) {
        self.families = saved.families;
        for (start, family) in saved.by_region {
            self.regions.amend(start, |access| access.family = family);
        }
    }

    /// The parts of `range` that the current family has mapped, in order.
    pub fn own_regions(&self, range: Range<u64>) -> impl Iterator<Item = (Range<u64>, Access)> {
        self.regions.within(range).filter(|(_, access)| access.family == self.families.current)
    }

    /// Whether the current family may map all of `range`.
    pub fn is_free(&self, range: &Range<u64>) -> bool {
        self.unreserved(range.clone()).all(|part| self.gaps.contains(&part))
            && self.regions.within(range.clone()).next().is_none()
            && (self.has_fixed_range() || !self.fixed.holds(range))
    }

    pub(super) fn take_addresses(&mut self, range: Range<u64>) {
        self.unreserved(range).for_each(|part| self.gaps.take(part));
    }

    pub(super) fn give_addresses(&mut self, range: Range<u64>) {
        self.unreserved(range).for_each(|part| self.gaps.give(part));
    }

    fn unreserved(&self, range: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let (whole, parts) = match self.families.reserved.get(&self.families.current) {
            _ if self.fixed.holds(&range) => (None, Vec::new()),
            None => (Some(range), Vec::new()),
            Some(reserved) => {
                (None, PageSet::from_iter([range]).difference(reserved).runs().to_vec())
            }
        };
        whole.into_iter().chain(parts)
    }
}

impl Space {
    pub fn set_family(&mut self, family: Family) {
        self.layout.families.current = family;
    }

    /// Lets calls be given pointers into these parts of blocks, and no others.
    pub fn set_shared(&mut self, ranges: Vec<Range<u64>>) {
        self.layout.families.shared = ranges;
        self.guarding.is_lending = false;
    }

    /// As [`Self::set_shared`], for a part that the worker itself hands to a call which reads it.
    pub fn lend(&mut self, range: Range<u64>) {
        self.set_guards(Default::default());
        self.lift_guards(range.clone(), libc::PROT_READ);
        self.set_shared(vec![range]);
        self.guarding.is_lending = true;
    }

    /// Keeps just these addresses for the current family. Each must be free, or its own already.
    pub fn reserve(&mut self, wanted: PageSet) {
        let layout = &mut self.layout;
        let mapped: PageSet = layout.own_regions(0..u64::MAX).map(|(range, _)| range).collect();
        let old = layout.families.reserved.remove(&layout.families.current).unwrap_or_default();
        for run in old.difference(&wanted).difference(&mapped).runs() {
            layout.gaps.give(run.clone());
        }
        for run in wanted.difference(&old).difference(&mapped).runs() {
            layout.gaps.take(run.clone());
        }
        if !wanted.is_empty() {
            layout.families.reserved.insert(layout.families.current, wanted);
        }
    }

    /// Counts memory that the worker keeps for the thread, or stops counting it.
    pub fn add_overhead(&mut self, bytes: i64) {
        self.layout.used_bytes = self.layout.used_bytes.strict_add_signed(bytes);
    }

    /// How much room a snapshot of the process in place needs.
    pub fn snapshot_bytes(&self) -> u64 {
        self.family_bytes(self.layout.families.current)
    }

    /// What the process that a family has in place is charged for.
    pub fn family_bytes(&self, family: Family) -> u64 {
        let regions = self.layout.regions.within(0..u64::MAX);
        let charged =
            regions.filter(|(_, it)| it.charged && it.family == family).map(|(range, _)| range);
        charged
            .chain((family == Family::HOME).then(|| self.stack()))
            .map(|it| it.end - it.start)
            .sum()
    }

    /// Copies the process in place to the free `room`.
    pub fn copy_out(&mut self, room: Range<u64>) -> io::Result<Snapshot> {
        let snapshot = self.empty_snapshot(room)?;
        for (range, access, place) in snapshot.contents() {
            self.lift_guards(range.clone(), libc::PROT_READ);
            if access.protection == 0 {
                self.backing.protect(range.clone(), libc::PROT_READ)?;
            }
            self.backing.copy(range.clone(), place);
            if access.protection == 0 {
                self.backing.protect(range, 0)?;
            }
        }
        Ok(snapshot)
    }

    /// As [`Self::copy_out`] and then [`Self::vacate`], but it copies nothing that it can move.
    pub fn move_out(&mut self, room: Range<u64>) -> io::Result<Snapshot> {
        let snapshot = self.empty_snapshot(room)?;
        self.move_contents(&snapshot)?;
        self.vacate().and(Ok(snapshot))
    }

    /// Moves all that the current family has in `part` to the free `room`, windows too.
    pub(super) fn move_part_out(
        &mut self,
        part: Range<u64>,
        room: Range<u64>,
    ) -> io::Result<Snapshot> {
        let mut snapshot = Snapshot { home_stack: 0..0, ..self.empty_snapshot(room)? };
        snapshot.regions.retain(|(range, ..)| part.contains(&range.start));
        self.move_contents(&snapshot)?;
        self.unmap(part).and(Ok(snapshot))
    }

    fn move_contents(&mut self, snapshot: &Snapshot) -> io::Result<()> {
        for (range, access, place) in snapshot.contents() {
            self.lift_guards(range.clone(), libc::PROT_WRITE);
            if !access.is_plain() {
                self.backing.protect(range.clone(), Access::PLAIN.protection)?;
            }
            self.backing.transfer(range, place)?;
        }
        Ok(())
    }

    /// Frees the pages of the process in place. Its windows stay, since its family has the same ones.
    pub fn vacate(&mut self) -> io::Result<()> {
        let charged = self.layout.own_regions(0..u64::MAX).filter(|(_, access)| access.charged);
        Vec::from_iter(charged).into_iter().try_for_each(|(range, _)| self.unmap(range))?;
        self.backing.discard(self.home_stack())
    }

    /// Puts a process where another of its family has been vacated.
    pub fn move_in(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.move_part_in(0..u64::MAX, snapshot)
    }

    /// Makes `snapshot` all that the current family has in `part`.
    pub(super) fn move_part_in(&mut self, part: Range<u64>, snapshot: Snapshot) -> io::Result<()> {
        let family = self.layout.families.current;
        let (kept, absent): (Vec<_>, Vec<_>) = (snapshot.regions.iter())
            .map(|(range, access, window)| {
                (range.clone(), Access { window: *window, family, ..*access })
            })
            .partition(|(range, access)| self.layout.access(range.clone()) == Some(*access));
        let mapped: PageSet = self.layout.own_regions(part).map(|it| it.0).collect();
        for run in mapped.difference(&kept.into_iter().map(|it| it.0).collect()).runs() {
            self.unmap(run.clone())?;
        }
        for (range, _, place) in snapshot.contents() {
            self.backing.discard(range.clone())?;
            self.backing.transfer(place..place + (range.end - range.start), range.start)?;
        }
        for (range, access) in absent {
            match access.window {
                Some(below) => {
                    self.map_window(range.clone(), range.start.wrapping_sub(below.get()), access)?
                }
                None => self.map(range, access)?,
            }
        }
        self.free_block(snapshot.pages)
    }

    /// How much more is charged once `snapshot` has changed places with the process in place.
    pub fn exchange_bytes(&self, snapshot: &Snapshot) -> u64 {
        snapshot.home_stack.start - self.home_stack().start
    }

    fn empty_snapshot(&mut self, room: Range<u64>) -> io::Result<Snapshot> {
        self.cpus.stop(|it| it.family == self.layout.families.current);
        let regions = self.layout.own_regions(0..u64::MAX);
        let regions = regions.map(|(range, access)| (range, access, access.window)).collect();
        Ok(Snapshot { regions, home_stack: self.home_stack(), pages: self.take_block(room)? })
    }

    fn home_stack(&self) -> Range<u64> {
        if self.layout.families.current == Family::HOME { self.stack() } else { 0..0 }
    }

    /// Moves the contents of `blocks`, one after another, into a new block at the free `room`.
    pub fn join_blocks(&mut self, blocks: Vec<Block>, room: Range<u64>) -> io::Result<Block> {
        let (mut place, joined) = (room.start, self.take_block(room)?);
        for block in blocks {
            self.lift_guards(block.addresses(), libc::PROT_WRITE);
            self.backing.transfer(block.0.clone(), place)?;
            place += block.len();
            self.free_block(block)?;
        }
        Ok(joined)
    }
}
