//! Measures the traffic that is never paced, so that bulk can leave room for it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// Headers of a packet and of its acknowledgement, roughly.
const PACKET_OVERHEAD_BYTES: u64 = 130;
const MEMORY: Duration = Duration::from_millis(30);

/// Counts the bytes of notices, calls and replies since it was last read.
#[derive(Default)]
pub(crate) struct Meter {
    pub sent: Count,
    pub received: Count,
}

#[derive(Default)]
pub(crate) struct Count(AtomicU64);

impl Count {
    pub fn add(&self, bytes: usize) {
        let packets = bytes.div_ceil(1448) as u64;
        self.0.fetch_add(bytes as u64 + packets * PACKET_OVERHEAD_BYTES, Relaxed);
    }

    /// Folds what was counted during `elapsed` into a moving average of bytes a second.
    pub(super) fn average_into(&self, rate: &mut f64, elapsed: Duration) {
        let latest = self.0.swap(0, Relaxed) as f64 / elapsed.as_secs_f64();
        *rate += (latest - *rate) * elapsed.div_duration_f64(MEMORY).min(1.0);
    }
}
