//! Background work that has a thread only while there is something to do.
//!
//! Invariant: one run at a time, and a whole run starts after every poke, until it is stopped.

use parking_lot::{Condvar, Mutex};
use std::sync::Arc;

#[derive(Debug, Default)]
pub struct Chore(Arc<(Mutex<State>, Condvar)>);

#[derive(Debug, Default)]
struct State {
    is_running: bool,
    is_wanted: bool,
    is_stopped: bool,
}

impl Chore {
    /// Has `work` run soon. Every poke of one chore must bring the same work.
    pub fn poke(&self, work: impl Fn() + Send + 'static) {
        let mut state = self.0.0.lock();
        state.is_wanted = true;
        if state.is_running || state.is_stopped {
            return;
        }
        let shared = self.0.clone();
        let run = move || {
            let mut state = shared.0.lock();
            while std::mem::take(&mut state.is_wanted) && !state.is_stopped {
                parking_lot::MutexGuard::unlocked(&mut state, &work);
            }
            drop(work);
            state.is_running = false;
            shared.1.notify_all();
        };
        // Without a thread the work waits for the next poke, or falls to callers.
        state.is_running = std::thread::Builder::new().name("storage".into()).spawn(run).is_ok();
    }

    pub fn is_stopped(&self) -> bool {
        self.0.0.lock().is_stopped
    }

    /// Waits for the current run, and lets no other start.
    pub fn stop(&self) {
        let mut state = self.0.0.lock();
        state.is_stopped = true;
        self.0.1.wait_while(&mut state, |state| state.is_running);
    }
}
