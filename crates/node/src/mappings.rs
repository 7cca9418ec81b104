//! Keeps a worker from being given more threads than Linux lets it map.
//!
//! A process may have `vm.max_map_count` mappings. A thread takes three or four, and two more for each
//! range that it protects, such as the guard of an OS thread's stack. Its worker counts them.
//!
//! The node tells the planner how many such threads a worker holds. The planner's figures are a
//! moment old, so the node also turns threads away from a worker that is full.

use crate::session::Session;
use crate::workers::Running;
use std::sync::LazyLock;
use tidewater_model::ThreadKey;
use tidewater_protocol::custody::Phase;

const DEFAULT_LIMIT: u64 = 65_530;
/// One part in this many is left for the worker's own, and for what its threads go on to map.
const RESERVE_DIVISOR: u64 = 16;

static USABLE: LazyLock<u64> = LazyLock::new(|| {
    let limit = std::fs::read_to_string("/proc/sys/vm/max_map_count");
    let limit = limit.ok().and_then(|text| text.trim().parse().ok()).unwrap_or(DEFAULT_LIMIT);
    limit - limit / RESERVE_DIVISOR
});

impl Running {
    /// How many threads it could hold, if they were all like those that it has.
    pub fn most_threads(&self) -> Option<f64> {
        let load = self.process.load();
        (load.mappings > 0 && load.mapped_threads > 0)
            .then(|| *USABLE as f64 * load.mapped_threads as f64 / load.mappings as f64)
    }

    pub fn is_full(&self) -> bool {
        self.most_threads().is_some_and(|most| self.threads as f64 >= most)
    }
}

impl Session {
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
