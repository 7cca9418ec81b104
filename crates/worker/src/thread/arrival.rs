//! Parks a thread that needs pages which have not arrived yet.
//!
//! None of this is in the record. A parked thread has done nothing of the call or instruction that
//! it is stopped at, so wherever it is resumed it simply tries again.

use super::{Next, Outcome, Stop, Thread, broken};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{EXTENT_SPACE, PageSet};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::worker::Event;

#[derive(Default)]
pub struct Stalls {
    /// The addresses that the thread is parked for, and since when.
    parked: Option<(Range<u64>, Duration)>,
    total: Duration,
}

impl Thread {
    /// Whether it was stopped between two instructions, and not in a call.
    pub fn is_computing(&self) -> bool {
        matches!(self.state.next, Next::Resume)
    }

    pub fn is_parked(&self) -> bool {
        self.stalls.parked.is_some()
    }

    pub(super) fn park(&mut self, wanted: Range<u64>, fx: &mut Effects) {
        self.stalls.parked = Some((wanted.clone(), fx.now));
        self.ask_for_pages(wanted, fx);
    }

    pub(super) fn ask_for_pages(&self, wanted: Range<u64>, fx: &mut Effects) {
        fx.events.push(Event::Fault { wanted, stalled: self.stalls.total });
    }

    /// Only the running fibre is to wait for them.
    pub(super) fn take_parking(&mut self) -> Option<(Range<u64>, Duration)> {
        self.stalls.parked.take()
    }

    pub(super) fn count_stall(&mut self, time: Duration) {
        self.stalls.total += time;
    }

    pub(super) fn excuse_stray(&mut self, address: u64) -> bool {
        let is_kept = self.system.additions.kept_addresses().any(|it| it.contains(&address));
        self.space.excuse_stray(address, is_kept)
    }

    /// Stops a call unless these bytes have arrived. They need not be mapped.
    pub(super) fn require(&self, address: u64, len: u64) -> Outcome<()> {
        let range = address..address.saturating_add(len).min(EXTENT_SPACE.end);
        self.space.missing_in(range).map_or(Ok(()), |wanted| Err(Stop::Missing(wanted)))
    }

    /// Stops a call unless every page of the thread's written files has arrived.
    pub(super) fn require_files(&mut self) -> Outcome<()> {
        self.space.missing_in_files().map_or(Ok(()), |wanted| Err(Stop::Missing(wanted)))
    }

    /// Stops a call unless every page that the thread had left at a free address has arrived.
    pub(super) fn require_free_addresses(&mut self) -> Outcome<()> {
        self.space.missing_in_free().map_or(Ok(()), |wanted| Err(Stop::Missing(wanted)))
    }

    pub fn deliver(&mut self, pages: &PageSet, is_frozen: bool, fx: &mut Effects) {
        if self.space.is_whole() {
            return;
        }
        self.space.deliver(pages);
        // A frozen thread's scan must be exact, so it finishes arriving when it next runs.
        if !is_frozen && let Err(error) = self.space.finish_arriving() {
            self.state.next = Next::Nothing;
            return fx.events.push(broken("take its last pages", &error));
        }
        let has_come =
            |(wanted, _): &mut (Range<u64>, _)| self.space.missing_in(wanted.clone()).is_none();
        if let Some((_, since)) = self.stalls.parked.take_if(has_come) {
            self.stalls.total += fx.now.saturating_sub(since);
            fx.wake = true;
        }
        if self.is_parallel() {
            self.unpark_fibres(fx);
        }
        if self.space.is_whole() {
            fx.events.push(Event::Whole { stalled: self.stalls.total });
        }
    }
}
