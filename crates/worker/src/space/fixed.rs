//! The addresses of programs that are linked at fixed ones.
//!
//! They lie in [`FIXED_EXTENT`](tidewater_model::FIXED_EXTENT), of which only what programs have needed is mapped.
//! Most such programs want the same addresses. So one [family](Family) has that range at a time, and what
//! each of the others had there lies aside in a [`Snapshot`].
//!
//! Invariants: every region in the range is its occupant's, and none of it is ever among the gaps.

use super::{Family, Layout, Snapshot, Space};
use serde::{Deserialize, Serialize};
use std::{io, mem, ops::Range};
use tidewater_model::PAGE_BYTES;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FixedRange {
    /// It never shrinks.
    pub(super) used: Range<u64>,
    occupant: Option<Family>,
}

impl FixedRange {
    /// An eviction is charged this much, so that its block is never empty.
    pub const EVICTION_BYTES: u64 = PAGE_BYTES;

    pub fn occupant(&self) -> Option<Family> {
        self.occupant
    }

    pub(super) fn holds(&self, range: &Range<u64>) -> bool {
        self.used.contains(&range.start) && range.end <= self.used.end
    }
}

impl Layout {
    /// Whether the current family is the occupant.
    pub(super) fn has_fixed_range(&self) -> bool {
        self.fixed.occupant == Some(self.families.current)
    }
}

impl Space {
    /// The room that [`Self::evict_fixed`] needs.
    pub fn fixed_eviction_bytes(&self) -> u64 {
        let regions = self.layout.regions.within(self.layout.fixed.used.clone());
        let charged = regions.filter(|(_, access)| access.charged);
        FixedRange::EVICTION_BYTES + charged.map(|(it, _)| it.end - it.start).sum::<u64>()
    }

    /// Moves the occupant, if there is one, to the free addresses from `room_start` on.
    pub fn evict_fixed(&mut self, room_start: u64) -> io::Result<Option<(Family, Snapshot)>> {
        let Some(occupant) = self.layout.fixed.occupant.take() else { return Ok(None) };
        let room = room_start..room_start + self.fixed_eviction_bytes();
        let current = mem::replace(&mut self.layout.families.current, occupant);
        let snapshot = self.move_part_out(self.layout.fixed.used.clone(), room);
        self.set_family(current);
        Ok(Some((occupant, snapshot?)))
    }

    /// Gives the vacant range to the current family, with zeros at `needed`.
    pub fn occupy_fixed(&mut self, needed: Range<u64>) -> io::Result<()> {
        let (old, mut used) = (self.layout.fixed.used.clone(), needed.clone());
        if old.is_empty() {
            self.backing.trim_fixed(needed.clone())?;
        } else {
            used = old.start.min(needed.start)..old.end.max(needed.end);
            let added = [used.start..old.start, old.end..used.end];
            added
                .into_iter()
                .filter(|it| !it.is_empty())
                .try_for_each(|it| self.backing.mend(it, false))?;
        }
        self.layout.fixed = FixedRange { used, occupant: Some(self.layout.families.current) };
        self.backing.discard(needed)
    }

    /// Gives the vacant range back to the current family.
    pub fn reoccupy_fixed(&mut self, snapshot: Snapshot) -> io::Result<()> {
        self.layout.fixed.occupant = Some(self.layout.families.current);
        self.move_part_in(self.layout.fixed.used.clone(), snapshot)
    }

    /// The current family has unmapped everything, for good.
    pub fn leave_fixed(&mut self) {
        self.layout.fixed.occupant.take_if(|it| *it == self.layout.families.current);
    }
}
