//! Lends the node's free memory to its workers' caches of their programs and mapped inputs.
//!
//! Invariant: beyond its least room, a cache holds only memory that nothing else wants. That memory still
//! counts as free, and is taken back as soon as it is given to anything else. So a cache costs no quota,
//! and keeps no thread from the node. The least room counts as the worker's [overhead](crate::overhead).

use crate::session::Session;
use crate::workers::Running;
use tidewater_scheduler::{Claim, MaxMin};
use tidewater_worker::host::LEAST_CACHE_ROOM_BYTES;

/// A cache may grow this many times over between two looks at it.
const GROWTH: u64 = 8;

/// What the worker could use beyond the least room.
fn claim(worker: &Running) -> Claim {
    let wanted_bytes = GROWTH * worker.scales.cached_bytes;
    Claim { weight: 1.0, demand: wanted_bytes.saturating_sub(LEAST_CACHE_ROOM_BYTES) as f64 }
}

impl Session {
    pub fn lend_to_file_caches(&mut self) {
        let workers = || self.jobs.values().filter_map(|hosted| hosted.worker.as_ref());
        let shares = MaxMin::new(self.free_bytes() as f64, workers().map(claim));
        let lend = |worker: &Running| {
            let lent_bytes = shares.share(claim(worker)) as u64;
            worker.process.set_file_cache_room(LEAST_CACHE_ROOM_BYTES + lent_bytes);
            lent_bytes
        };
        self.overhead.lent_to_caches_bytes = workers().map(lend).sum();
    }

    pub fn recall_from_file_caches(&mut self) {
        if self.overhead.lent_to_caches_bytes > self.free_bytes() {
            self.lend_to_file_caches();
        }
    }
}
