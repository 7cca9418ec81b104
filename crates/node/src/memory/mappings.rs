//! Keeps a worker from being given more threads than Linux lets it map.
//!
//! A process may have `vm.max_map_count` mappings. A thread takes three or four, and two more for each
//! library and each range that it protects, such as the guard of an OS thread's stack. Its worker counts them.
//!
//! The node tells the planner how many such threads a worker holds. The planner's figures are a
//! moment old, so the node also turns threads away from a worker that is full. A thread that cannot land goes back
//! to its checkpoint, so the node declines a move, at its release, unless that very thread's mappings fit.

use crate::hosting::workers::Running;
use crate::session::Session;
use rustix::process::{Resource, getrlimit};
use tidewater_model::ThreadKey;
use tidewater_protocol::custody::Phase;
use tidewater_worker::max_map_count;

/// One part in this many is left for the worker's own, and for what its threads go on to map.
const RESERVE_DIVISOR: u64 = 16;
/// For a worker that has a process for each thread. Each takes about ten of the node's descriptors.
const MOST_PROCESSES: u64 = tidewater_model::MOST_FIXED_THREADS;
const DESCRIPTORS_PER_PROCESS: u64 = 32;
const CANNOT_MAP: &str = "cannot map another of its threads; add a node, or raise vm.max_map_count";

impl Running {
    /// How many threads it could hold, if they were all like those that it has.
    pub fn most_threads(&self) -> Option<f64> {
        if self.process.has_process_per_thread() {
            let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
            return Some((descriptors / DESCRIPTORS_PER_PROCESS).clamp(1, MOST_PROCESSES) as f64);
        }
        let load = self.process.load();
        let usable = max_map_count() - max_map_count() / RESERVE_DIVISOR;
        (load.mappings > 0 && load.mapped_threads > 0)
            .then(|| usable as f64 * load.mapped_threads as f64 / load.mappings as f64)
    }

    pub fn is_full(&self) -> bool {
        self.most_threads().is_some_and(|most| self.threads as f64 >= most)
    }
}

impl Session {
    /// Says whether an arriving thread's mappings fit. The counts are rough, so one that is alone may try.
    pub fn reserve_mappings(&mut self, key: ThreadKey, mappings: u64) -> bool {
        let Some(worker) = &mut self.hosted(key.job).worker else { return true };
        let landing: u64 = worker.landing_mappings.values().sum();
        let others = worker.process.load().mappings.saturating_add(landing);
        // Half of the reserve is for what the others map before it has landed.
        let most = max_map_count() - max_map_count() / RESERVE_DIVISOR / 2;
        let fits = others == 0 || others.saturating_add(mappings) <= most;
        if fits {
            worker.landing_mappings.insert(key.thread, mappings.min(most));
        } else {
            tracing::info!("thread {key} is declined: its worker is near vm.max_map_count");
            self.note_refusal(key);
            self.become_unfit(key.job, CANNOT_MAP);
        }
        fits
    }

    pub fn end_reservation_of_mappings(&mut self, key: ThreadKey) {
        if let Some(worker) = &mut self.hosted(key.job).worker {
            worker.landing_mappings.remove(&key.thread);
        }
    }

    /// A thread that fails even in a worker of its own will land nowhere, so only that counts against it.
    pub fn on_out_of_mappings(&mut self, key: ThreadKey) {
        tracing::warn!("thread {key} cannot land: its worker is at vm.max_map_count");
        self.note_refusal(key);
        if self.worker(key.job).is_some_and(|worker| worker.threads > 1) {
            self.give_back(key.job, vec![key], CANNOT_MAP);
        } else {
            self.lose(key);
        }
    }

    /// A running thread needs more mappings than its worker has left, so it is restored where there is room.
    pub fn on_outgrown_worker(&mut self, key: ThreadKey) {
        tracing::warn!("thread {key} cannot go on here: its worker is near vm.max_map_count");
        self.become_unfit(key.job, CANNOT_MAP);
        self.abandon(key);
    }

    /// A thread that was to start here goes back to the controller, and one that was to move here
    /// stays where it is.
    pub fn turn_away(&mut self, key: ThreadKey) {
        tracing::info!("thread {key} is turned away: its worker is near vm.max_map_count");
        self.urge_heartbeat.notify_one();
        let thread = self.thread(key);
        if thread.custody.phase() != Phase::Starting {
            return self.lose(key);
        }
        let petition = thread.custody.hand_back(thread.copy.charge_bytes);
        self.evict(key);
        self.petition(key, petition);
    }
}
