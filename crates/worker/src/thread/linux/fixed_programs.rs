//! Has a thread's programs that are linked at fixed addresses take turns in [that range](FixedRange).
//!
//! Invariant: a process runs, takes a signal or ends only while its family is not among the evicted.

use crate::space::{Family, FixedRange, Snapshot};
use crate::thread::{Outcome, Thread};
use std::{collections::BTreeMap, ops::Range};
use tidewater_protocol::thread_io::Effects;

/// What each family had in the fixed range when another took it.
pub type Evicted = BTreeMap<Family, Snapshot>;

impl Thread {
    /// Gives `needed` to the running process, which has no memory yet. The occupant goes to the free `room_start`.
    pub(super) fn take_fixed_range(&mut self, needed: Range<u64>, room_start: u64) -> Outcome<()> {
        self.evicted.extend(self.space.evict_fixed(room_start)?);
        Ok(self.space.occupy_fixed(needed)?)
    }

    pub(super) fn is_evicted(&self) -> bool {
        self.evicted.contains_key(&self.system.address_spaces.running.family)
    }

    pub(super) fn return_to_fixed_range(&mut self, fx: &mut Effects) -> Outcome<()> {
        self.require(0, u64::MAX)?;
        let room_bytes = self.space.fixed_eviction_bytes();
        let room = self.room_for_exchange(FixedRange::EVICTION_BYTES, room_bytes, fx)?;
        self.evicted.extend(self.space.evict_fixed(room.start)?);
        let own = self.evicted.remove(&self.system.address_spaces.running.family);
        self.space.reoccupy_fixed(own.expect("only an evicted family returns"))?;
        self.settle(fx);
        Ok(())
    }
}
