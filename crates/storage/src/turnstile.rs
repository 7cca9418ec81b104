//! Keeps the disk's queue short, because a log sync waits behind whatever is in it.
//!
//! Requests pass in the order that they came, so many at once. That number rises while they are
//! quick, and falls when they are not, which means that they were queueing. A parallel disk so gets
//! several, and a serial or shared one gets one, which is all that it can use. Reads have a floor
//! above that: a thread is waiting for them, and the disk would idle while each reader woke the next.

use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

const QUICK: Duration = Duration::from_micros(500);
const MOST_EXTRA: u64 = 7;

#[derive(Debug, Default)]
pub struct Turnstile {
    state: Mutex<State>,
    advanced: Condvar,
    least_extra: u64,
}

#[derive(Debug, Default)]
struct State {
    arrived: u64,
    finished: u64,
    /// How many requests may be in flight beside the first.
    extra: u64,
}

impl Turnstile {
    pub fn at_least(requests: u64) -> Self {
        Self { least_extra: requests - 1, ..Self::default() }
    }

    pub fn pass<T>(&self, request: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        let ticket = state.arrived;
        state.arrived += 1;
        self.advanced.wait_while(&mut state, |state| {
            ticket > state.finished + state.extra.max(self.least_extra)
        });
        drop(state);

        let start = Instant::now();
        let result = request();
        let was_quick = start.elapsed() < QUICK;

        let mut state = self.state.lock();
        state.finished += 1;
        state.extra =
            if was_quick { MOST_EXTRA.min(state.extra + 1) } else { state.extra.saturating_sub(1) };
        self.advanced.notify_all();
        result
    }
}
