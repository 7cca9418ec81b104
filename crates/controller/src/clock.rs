//! The two clocks: one for decisions, and one for people.

use std::time::{Duration, SystemTime};

/// How the leader's state reads them within a decision, so that a test can supply its own.
pub trait Clock: Send + Sync {
    fn now(&self) -> Duration;
    fn unix_s(&self) -> f64;
}

pub struct SystemClock;

impl Clock for SystemClock {
    fn now(&self) -> Duration {
        now()
    }

    fn unix_s(&self) -> f64 {
        unix_s()
    }
}

/// The clock that leases are counted on.
pub fn now() -> Duration {
    tidewater_worker::lease_clock()
}

/// Seconds since the Unix epoch.
pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
