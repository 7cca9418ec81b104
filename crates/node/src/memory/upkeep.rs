//! Runs the parts of memory accounting that go by the clock.

use crate::session::Session;
use std::time::{Duration, Instant};

/// It runs this often if the session is awake anyway.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(100);
/// It wakes the session after this long: with workers, and without.
const LONGEST_INTERVAL: Duration = Duration::from_millis(250);
const EMPTY_INTERVAL: Duration = Duration::from_secs(5);

pub struct Upkeep {
    ran_at: Instant,
}

impl Upkeep {
    pub fn new(now: Instant) -> Self {
        Self { ran_at: now }
    }
}

impl Session {
    /// Returns when it must next be called.
    pub fn account_memory(&mut self, now: Instant) -> Instant {
        if now - self.upkeep.ran_at >= SHORTEST_INTERVAL {
            self.upkeep.ran_at = now;
            self.trim_mail_rooms(now);
            self.pay_mail_debts(now);
        }
        let has_workers = self.jobs.values().any(|hosted| hosted.worker.is_some());
        self.upkeep.ran_at + if has_workers { LONGEST_INTERVAL } else { EMPTY_INTERVAL }
    }
}
