//! Frees the page tables of vast read-only mappings.
//!
//! Such a mapping holds only zeros and is not charged, but each 2 MiB of it that is read takes a page
//! of tables. So it is mapped afresh from time to time, which the thread cannot tell.

use super::{Access, Space};
use std::time::Duration;

/// The tables of a smaller mapping are within what the node allows every thread.
const VAST_BYTES: u64 = 64 << 20;
/// A thread can make a few MiB of tables in this time.
const PERIOD: Duration = Duration::from_millis(2);

#[derive(Default)]
pub struct Tables {
    /// The thread is known to have no such mapping.
    has_none: bool,
    /// How long it has run since they were last freed.
    run_time: Duration,
}

fn is_read_for_free(access: Access) -> bool {
    !access.charged && access.protection != 0 && access.window.is_none()
}

impl Tables {
    /// The thread has made a region with this access.
    pub fn note(&mut self, access: Access) {
        self.has_none &= !is_read_for_free(access);
    }
}

impl Space {
    /// The thread has run for that long.
    pub fn tend_tables(&mut self, run_time: Duration) {
        self.tables.run_time += run_time;
        if self.tables.has_none || self.tables.run_time < PERIOD || self.missing.is_faulting {
            return;
        }
        self.tables = Tables { has_none: true, run_time: Duration::ZERO };
        for (range, access) in self.layout.regions.within(0..u64::MAX) {
            if is_read_for_free(access) && range.end - range.start >= VAST_BYTES {
                self.tables.has_none = false;
                // A failure may leave a mapping whose writes are not tracked, so the worker must not go on.
                let mapped = self.backing.map_afresh(range, access.protection);
                mapped.expect("the worker is at its limit of mappings; raise vm.max_map_count");
            }
        }
    }
}
