//! The part of the shared page by which runners are called, and by which a node's arbiter grants them cores.
//!
//! ```text
//!            the worker calls it               the node grants it a core
//!  Resting ─────────────────────▶ Called ◀───────────────────────────▶ Granted
//!     ▲                             │     revokes that, with a signal     │
//!     └──────── it has no work, or may not run: it rests ◀────────────────┘ and rings a bell
//! ```
//!
//! The node may grant a core to a resting runner too. While grants are required, only a granted runner runs threads.
//!
//! Invariant: a runner looks at `are_required` after it has marked itself as resting, and the node calls runners after
//! it has changed that. So no runner sleeps through a change.
//!
//! All that the node reads here is a claim. A worker that lies loses its own cores.

use crate::kernel::{futex_wait, futex_wake};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// As many as there can be cores in an affinity mask.
pub const MOST_RUNNERS: usize = 1024;

/// An arbiter ticks far more often than this while it requires grants.
const LONGEST_SILENCE: Duration = Duration::from_millis(250);

const CALLED: u32 = 0;
const RESTING: u32 = 1;
const GRANTED: u32 = 2;

#[repr(C)]
#[derive(Debug)]
pub struct Grants {
    pub are_required: AtomicBool,
    /// How many runners have a thread to run.
    pub wanted: AtomicU32,
    /// When the arbiter last looked at this worker, on the lease's clock.
    tended_at_ns: AtomicU64,
    pub runners: [RunnerState; MOST_RUNNERS],
}

impl Grants {
    pub fn note_tended(&self, now: Duration) {
        self.tended_at_ns.store(now.as_nanos() as u64, SeqCst);
    }

    /// If not, the node has been stopped, and nobody will take a core back.
    pub fn are_tended(&self, now: Duration) -> bool {
        now.saturating_sub(Duration::from_nanos(self.tended_at_ns.load(SeqCst))) < LONGEST_SILENCE
    }
}

#[repr(C, align(64))]
#[derive(Debug)]
pub struct RunnerState {
    state: AtomicU32,
    pub kernel_id: AtomicI32,
}

impl RunnerState {
    pub fn is_resting(&self) -> bool {
        self.state.load(SeqCst) == RESTING
    }

    pub fn is_granted(&self) -> bool {
        self.state.load(SeqCst) == GRANTED
    }

    /// Says whether that gave up a core.
    pub fn begin_rest(&self) -> bool {
        self.state.swap(RESTING, SeqCst) == GRANTED
    }

    /// Says whether it rests.
    pub fn begin_rest_unless_granted(&self) -> bool {
        self.state.fetch_update(SeqCst, SeqCst, |it| (it != GRANTED).then_some(RESTING)).is_ok()
    }

    pub fn call(&self) {
        _ = self.state.compare_exchange(RESTING, CALLED, SeqCst, SeqCst);
    }

    pub fn grant(&self) {
        self.state.store(GRANTED, SeqCst);
    }

    pub fn revoke(&self) {
        _ = self.state.compare_exchange(GRANTED, CALLED, SeqCst, SeqCst);
    }

    /// Sleeps while it is resting, or until a signal.
    pub fn sleep(&self) {
        futex_wait(&self.state, RESTING, None);
    }

    pub fn wake(&self) {
        futex_wake(&self.state);
    }
}
