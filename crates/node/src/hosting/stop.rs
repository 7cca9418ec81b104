//! Holds a worker stopped for as long as any part of the node has a reason to.

use super::workers::Running;
use std::time::{Duration, Instant};

#[derive(Clone, Copy)]
pub enum Reason {
    /// The node's lease has lapsed.
    Fenced,
    /// The worker has used more CPU than it was given.
    Throttled,
}

#[derive(Default)]
pub struct Stop {
    is_fenced: bool,
    is_throttled: bool,
    /// While it is stopped, the moment up to which `stopped_for` counts.
    counted_until: Option<Instant>,
    stopped_for: Duration,
}

impl Stop {
    /// For how long the worker has been stopped since this was last asked.
    pub fn take_time(&mut self) -> Duration {
        std::mem::take(&mut self.stopped_for)
    }
}

impl Running {
    pub fn set_stopped(&mut self, reason: Reason, applies: bool, now: Instant) {
        let stop = &mut self.stop;
        match reason {
            Reason::Fenced => stop.is_fenced = applies,
            Reason::Throttled => stop.is_throttled = applies,
        }
        let since = stop.counted_until.take();
        stop.stopped_for += since.map_or(Duration::ZERO, |since| now - since);
        if stop.is_fenced || stop.is_throttled {
            stop.counted_until = Some(now);
            self.process.stop();
        } else if since.is_some() {
            self.process.resume();
        }
    }
}
