//! Keeps the reading of checkpoints for warm moves from crowding out tenants.
//!
//! A link bounds the CPU that lanes use, but a fast disk lets readers take every core. So only so
//! many are at work at once. No thread is stopped while it is read.
//!
//! The link helps a slow disk, but its bytes cost twice the CPU. While it is a core that the readers
//! wait for, such help would only take one from them, or from a tenant.

use parking_lot::Mutex;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Enough to keep a disk busy while some are filling pages.
const FEWEST: usize = 12;
const MOST: usize = 16;

/// How much of the past is kept at each chunk.
const MEMORY: f64 = 0.97;

pub struct Readers {
    places: Semaphore,
    /// Lately, the seconds spent waiting for a core, less half of all the seconds that chunks took.
    crowding_s: Mutex<f64>,
}

impl Readers {
    pub fn new(cpus: f64) -> Self {
        let places = Semaphore::new((cpus as usize).clamp(FEWEST, MOST));
        Self { places, crowding_s: Mutex::new(0.0) }
    }

    pub(super) fn are_short_of_cpu(&self) -> bool {
        *self.crowding_s.lock() > 0.0
    }

    /// Has `chunk` read and fill, until it says that nothing is left. Readers take turns.
    pub(super) fn repeat<E>(&self, mut chunk: impl FnMut() -> Result<bool, E>) -> Result<(), E> {
        let stats = File::open("/proc/thread-self/schedstat").ok();
        let queued = || stats.as_ref().and_then(queued_time).unwrap_or_default();
        loop {
            let _place = futures::executor::block_on(self.places.acquire());
            let (began, queued_before) = (Instant::now(), queued());
            if !chunk()? {
                return Ok(());
            }
            self.note(began.elapsed(), queued().saturating_sub(queued_before));
        }
    }

    fn note(&self, taken: Duration, queued: Duration) {
        let mut crowding_s = self.crowding_s.lock();
        *crowding_s = MEMORY * *crowding_s + queued.as_secs_f64() - taken.as_secs_f64() / 2.0;
    }
}

/// How long a kernel thread has been ready to run, with no core to run on.
fn queued_time(schedstat: &File) -> Option<Duration> {
    let mut text = [0; 64];
    let len = schedstat.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_disk_is_not_taken_for_a_crowded_machine_nor_is_one_long_wait() {
        let (readers, ms) = (Readers::new(1.0), Duration::from_millis);
        let after = |chunks, taken_ms, queued_ms| {
            (0..chunks).for_each(|_| readers.note(ms(taken_ms), ms(queued_ms)));
            readers.are_short_of_cpu()
        };
        assert!(!after(100, 10, 2));
        assert!(!after(1, 40, 35));
        assert!(after(100, 10, 8));
        assert!(!after(100, 2, 0));
    }
}
