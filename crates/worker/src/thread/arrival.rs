//! Parks a thread that needs a page which has not arrived yet.
//!
//! None of this is in the record, because a thread is never captured before it is whole.

use super::{Outcome, Stop, Thread, broken};
use std::time::Duration;
use tidewater_model::{PAGE_BYTES, PageSet};
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::wire::worker::Event;

#[derive(Default)]
pub struct Stalls {
    /// What the thread is parked for, and since when.
    parked: Option<(Wanted, Duration)>,
    total: Duration,
}

#[derive(Clone, Copy, Debug)]
pub enum Wanted {
    Page(u64),
    AllPages,
}

impl Thread {
    pub(super) fn is_parked(&self) -> bool {
        self.stalls.parked.is_some()
    }

    pub(super) fn park(&mut self, wanted: Wanted, fx: &mut Effects) {
        self.stalls.parked = Some((wanted, fx.now));
        if let Wanted::Page(address) = wanted {
            fx.events.push(Event::Fault { address: address & !(PAGE_BYTES - 1) });
        }
    }

    /// For a call that may change the memory map, or that could not be made twice.
    pub(super) fn require_all_pages(&self) -> Outcome<()> {
        if self.space.is_whole() { Ok(()) } else { Err(Stop::Missing(Wanted::AllPages)) }
    }

    pub fn deliver(&mut self, pages: &PageSet, fx: &mut Effects) {
        if self.space.is_whole() {
            return;
        }
        if let Err(error) = self.space.deliver(pages) {
            self.state.next = super::Next::Nothing;
            return fx.events.push(broken("take its last pages", &error));
        }
        let has_come = |(wanted, _): &mut (Wanted, _)| match *wanted {
            Wanted::Page(address) => !self.space.is_missing(address),
            Wanted::AllPages => self.space.is_whole(),
        };
        if let Some((_, since)) = self.stalls.parked.take_if(has_come) {
            self.stalls.total += fx.now.saturating_sub(since);
            fx.wake = true;
        }
        if self.space.is_whole() {
            fx.events.push(Event::Whole { stalled: self.stalls.total });
        }
    }
}
