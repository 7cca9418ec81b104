//! The two clocks: one for decisions, and one for people.

use std::time::{Duration, SystemTime};

/// The clock that leases are counted on.
pub fn now() -> Duration {
    tidewater_worker::lease_clock()
}

/// Seconds since the Unix epoch.
pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
