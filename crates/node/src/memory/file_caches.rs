//! Lends the node's free memory to its workers' caches of their programs and mapped inputs.
//!
//! Invariant: beyond its least room, a cache holds only memory that nothing else wants. That memory still
//! counts as free. So a cache costs no quota, and keeps no thread from the node. The least room counts as
//! the worker's [overhead](crate::memory::overhead).
//!
//! Freeing takes time, so a thread is given memory only once the caches have left it, and a checkpoint's
//! buffer takes none that they hold. Room for mail is given at once, and the caches shrink meanwhile.

use crate::hosting::workers::Running;
use crate::session::Session;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::ThreadKey;
use tidewater_protocol::wire::worker::ToWorker;
use tidewater_scheduler::{Claim, MaxMin};
use tidewater_worker::host::LEAST_CACHE_ROOM_BYTES;

/// A cache may grow this many times over between two looks at it.
const GROWTH: u64 = 8;
/// A thread that has not asked again for this long wants the memory no more.
const WANT_LIFE: Duration = Duration::from_secs(2);
/// A hostile worker can fill its cache as fast as it is freed, so nobody waits for longer than this.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct State {
    /// The free memory that the caches may use meanwhile.
    lent_bytes: u64,
    /// The threads that wait for the caches to shrink, and the sum of what they want.
    wants: BTreeMap<ThreadKey, Want>,
    wanted_bytes: u64,
}

struct Want {
    bytes: u64,
    since: Instant,
    asked_at: Instant,
}

/// What the worker could use beyond the least room.
fn claim(worker: &Running) -> Claim {
    let wanted_bytes = GROWTH * worker.scales.cached_bytes;
    Claim { weight: 1.0, demand: wanted_bytes.saturating_sub(LEAST_CACHE_ROOM_BYTES) as f64 }
}

impl Session {
    pub fn lend_to_file_caches(&mut self) {
        let State { wants, wanted_bytes, .. } = &mut self.file_caches;
        wants.retain(|_, want| want.asked_at.elapsed() < WANT_LIFE);
        *wanted_bytes = wants.values().map(|want| want.bytes).sum();
        let workers = || self.jobs.values().filter_map(|hosted| hosted.worker.as_ref());
        let shares = MaxMin::new(self.lendable_bytes() as f64, workers().map(claim));
        let lend = |worker: &Running| {
            let lent_bytes = shares.share(claim(worker)) as u64;
            worker.process.set_file_cache_room(LEAST_CACHE_ROOM_BYTES + lent_bytes);
            if worker.process.must_shrink_file_cache() {
                worker.senders.broadcast(ToWorker::ShrinkFileCache);
            }
            lent_bytes
        };
        self.file_caches.lent_bytes = workers().map(lend).sum();
    }

    pub fn recall_from_file_caches(&mut self) {
        if self.file_caches.lent_bytes > self.lendable_bytes() {
            self.lend_to_file_caches();
        }
    }

    fn lendable_bytes(&self) -> u64 {
        self.free_bytes().saturating_sub(self.file_caches.wanted_bytes)
    }

    /// The free memory that no cache holds now.
    pub fn vacant_bytes(&self) -> u64 {
        let workers = self.jobs.values().filter_map(|hosted| hosted.worker.as_ref());
        let borrowers = workers.filter(|worker| claim(worker).demand > 0.0);
        let held = borrowers.map(|worker| worker.process.file_cache_borrowed_bytes());
        self.free_bytes().saturating_sub(held.sum())
    }

    /// Has the caches leave `bytes` of the free memory to the thread, and says whether they have yet.
    pub fn vacate_for(&mut self, key: ThreadKey, bytes: u64) -> bool {
        let (now, state) = (Instant::now(), &mut self.file_caches);
        let since = state.wants.get(&key).map_or(now, |want| want.since);
        let earlier = state.wants.insert(key, Want { bytes, since, asked_at: now });
        state.wanted_bytes = state.wanted_bytes - earlier.map_or(0, |want| want.bytes) + bytes;
        // The rooms shrink first, or a cache could grow again once it has been measured.
        self.recall_from_file_caches();
        let is_over = bytes <= self.vacant_bytes() || now > since + PATIENCE;
        if is_over && let Some(want) = self.file_caches.wants.remove(&key) {
            self.file_caches.wanted_bytes -= want.bytes;
        }
        is_over
    }
}
