//! When each thread next needs attention. A thread has at most one entry.

use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tidewater_model::ThreadId;

#[derive(Default)]
pub struct Timers(Mutex<Inner>);

#[derive(Default)]
struct Inner {
    due: BTreeSet<(Duration, ThreadId)>,
    /// The control thread will look again by then. Zero while it is awake.
    watched_until: Duration,
}

impl Timers {
    /// Returns whether the control thread must be woken to see the change.
    pub fn replace(&self, id: ThreadId, old: Option<Duration>, new: Option<Duration>) -> bool {
        let mut inner = self.0.lock();
        if let Some(old) = old {
            inner.due.remove(&(old, id));
        }
        inner.due.extend(new.map(|new| (new, id)));
        let sooner = new.is_some_and(|new| new < inner.watched_until);
        if sooner {
            inner.watched_until = Duration::ZERO;
        }
        sooner
    }

    pub fn take_due(&self, now: Duration) -> Vec<ThreadId> {
        let mut inner = self.0.lock();
        inner.watched_until = Duration::ZERO;
        let due = inner.due.extract_if(..=(now, ThreadId(u64::MAX)), |_| true);
        due.map(|(_, id)| id).collect()
    }

    /// The control thread is about to sleep until what this returns.
    pub fn watch(&self) -> Option<Duration> {
        let mut inner = self.0.lock();
        let first = inner.due.first().map(|&(at, _)| at);
        inner.watched_until = first.unwrap_or(Duration::MAX);
        first
    }
}
