//! Keeps threads that load libraries from using up their worker's mappings, which would fail their job.
//!
//! Such a thread maps its libraries only after its birth. So it counts for an *allowance* of mappings from
//! the start, and is not taken in unless that fits. One that outgrows its allowance in a full worker is
//! handed back to its node, and is restored where there is room. It cannot tell, so none of this is logged.

use super::{Outcome, Program, Stop, Thread};
use crate::max_map_count;
use std::sync::atomic::Ordering::Relaxed;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::worker::Event;

/// For the stack, the heap, the program and a library or pthread that comes later.
const BASE_MAPPINGS: u64 = 8;
const MAPPINGS_PER_LIBRARY: u64 = 2;
/// One part in this many is left for the worker's own, and for errors in the counts.
const RESERVE_DIVISOR: u64 = 32;

impl Program {
    fn allowance(&self) -> Option<u64> {
        let libraries = self.files.inputs.image.as_ref()?.manifest.libraries;
        Some(BASE_MAPPINGS + MAPPINGS_PER_LIBRARY * u64::from(libraries))
    }

    /// Whether another thread's allowance fits. One that would be alone may try.
    pub fn has_room_for_a_thread(&self) -> bool {
        self.allowance().is_none_or(|it| self.fits(it) || self.page.mappings.load(Relaxed) == 0)
    }

    fn fits(&self, more: u64) -> bool {
        // Each input is mapped twice.
        let own = max_map_count() / RESERVE_DIVISOR + 2 * self.job.spec.inputs.len() as u64;
        self.page.mappings.load(Relaxed) + more + own <= max_map_count()
    }
}

impl Thread {
    /// About how many of the worker's mappings it takes, or soon will.
    pub fn mappings(&mut self) -> u64 {
        self.program.files.cache().make_way().expect("emptying the cache only joins mappings");
        crate::space::make_way_for(self.program.page.mappings.load(Relaxed));
        match self.space.mappings() {
            0 => 0,
            taken => taken.max(self.program.allowance().unwrap_or(0)),
        }
    }

    /// The kernel has refused to change the thread's memory. If other threads' mappings are to blame, it can go on elsewhere.
    pub(super) fn on_refused_change(&mut self, error: &std::io::Error) -> Event {
        let page = self.program.page;
        let (all, own) = (page.mappings.load(Relaxed), self.space.mappings());
        // A thread that has just left is no longer counted, though its mappings may still be there.
        let most = max_map_count();
        let is_crowded = own + 2 * most / RESERVE_DIVISOR < most && all.max(own) > most / 8;
        match is_crowded && error.raw_os_error() == Some(libc::ENOMEM) {
            true => Event::OutOfMappings,
            false => super::broken("change its memory", error),
        }
    }

    /// Stops a call that may take more mappings, unless there is room for them.
    pub(super) fn require_mappings(&mut self, fx: &mut Effects) -> Outcome<()> {
        let Some(allowance) = self.program.allowance() else { return Ok(()) };
        if self.program.fits(MAPPINGS_PER_LIBRARY)
            || self.space.mappings() + MAPPINGS_PER_LIBRARY <= allowance
            || self.program.page.mappings.load(Relaxed) <= self.mappings()
        {
            return Ok(());
        }
        fx.events.push(Event::OutOfMappings);
        Err(Stop::Blocked)
    }
}
