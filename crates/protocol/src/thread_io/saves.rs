//! Asking for checkpoints, and knowing which capture a confirmation is for.
//!
//! Invariant: a capture releases something only if it is confirmed where it was taken, with no
//! move or restore in between. Whoever waited for one that was not asks again.

use crate::wire::worker::Event;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Saves {
    /// Whether a checkpoint was asked for since the last capture, and if urgently.
    asked: Option<bool>,
    unconfirmed: Option<Captured>,
    call: Call,
    /// The numbers of the newest capture, and of the newest that was confirmed.
    pub captures: u64,
    pub confirmed: u64,
    #[serde(skip)]
    ask_at: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Captured {
    pub log_end: u64,
    pub exited: bool,
    /// And it waits for no sender's log.
    pub may_depart: bool,
    /// How often it had changed its results.
    pub changes: u64,
}

/// How far the thread's own `checkpoint()` has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Call {
    #[default]
    None,
    Made,
    Captured,
    Confirmed,
}

impl Saves {
    pub fn ask(&mut self, urgent: bool, events: &mut Vec<Event>) {
        if self.asked < Some(urgent) {
            self.asked = Some(urgent);
            events.push(Event::WantSave { urgent });
        }
    }

    pub fn ask_by(&mut self, at: Duration) {
        self.ask_at = Some(self.ask_at.map_or(at, |earlier| earlier.min(at)));
    }

    pub fn is_under_way(&self) -> bool {
        self.unconfirmed.is_some()
    }

    pub fn is_called(&self) -> bool {
        self.call != Call::None
    }

    pub fn is_call_captured(&self) -> bool {
        self.call == Call::Captured
    }

    pub fn is_call_confirmed(&self) -> bool {
        self.call == Call::Confirmed
    }

    /// The thread's `checkpoint()`. Returns whether it is done.
    pub fn call(&mut self, events: &mut Vec<Event>) -> bool {
        match self.call {
            Call::None | Call::Made => {
                self.call = Call::Made;
                self.ask(true, events);
            }
            Call::Captured => {}
            Call::Confirmed => self.call = Call::None,
        }
        self.call == Call::None
    }

    /// The thread no longer waits for its checkpoint, which may be taken all the same.
    pub fn abandon_call(&mut self) {
        self.call = Call::None;
    }

    pub fn capture(&mut self, captured: Captured) {
        (self.asked, self.ask_at, self.unconfirmed) = (None, None, Some(captured));
        self.captures += 1;
        if self.call == Call::Made {
            self.call = Call::Captured;
        }
    }

    pub fn confirm(&mut self) -> Option<Captured> {
        if self.call == Call::Captured {
            self.call = Call::Confirmed;
        }
        self.unconfirmed.take().inspect(|_| self.confirmed = self.captures)
    }

    /// The node may have forgotten what it was asked, and will confirm nothing that it captured.
    pub fn repeat(&mut self) {
        (self.asked, self.unconfirmed) = (None, None);
        if self.call == Call::Captured {
            self.call = Call::Made;
        }
    }

    pub fn timer(&self) -> Option<Duration> {
        self.ask_at
    }

    pub fn tick(&mut self, now: Duration, events: &mut Vec<Event>) {
        if self.ask_at.take_if(|at| *at <= now).is_some() {
            self.ask(false, events);
        }
    }
}
