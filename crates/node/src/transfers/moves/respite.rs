//! Lets a thread that has arrived run before it is moved again.
//!
//! Invariant: it runs for as long as its last move stopped it. So however often it is moved, it is stopped
//! for about half of the time at most.

use std::time::{Duration, Instant};

/// A worker can draw a move out, or lie about its waits, and must not keep a thread from leaving in that way.
const LONGEST: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct Respite {
    resumed_at: Instant,
    pause: Duration,
    /// How long it has waited for pages since, by its worker's word.
    pub stalled: Duration,
}

impl Respite {
    pub fn after(pause: Duration) -> Self {
        Self { resumed_at: Instant::now(), pause, stalled: Duration::ZERO }
    }

    /// When it ends, unless it has. A wait for pages is no part of it, and is made up for too.
    pub fn end(self, now: Instant) -> Option<Instant> {
        let length = self.pause.saturating_add(self.stalled.saturating_mul(2)).min(LONGEST);
        Some(self.resumed_at + length).filter(|end| *end > now)
    }
}
