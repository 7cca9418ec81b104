//! When each thread next needs attention. A thread has at most one entry.

use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tidewater_model::ThreadId;

pub struct Timers {
    /// Unless it is zero, timers fire only at multiples of this after `origin`.
    pub slack: Duration,
    /// It differs between workers, so that those of one machine do not all wake together.
    origin: Duration,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    due: BTreeSet<(Duration, ThreadId)>,
    /// The control thread will look again by then. Zero while it is awake.
    watched_until: Duration,
}

impl Timers {
    pub fn new(slack: Duration, origin: Duration) -> Self {
        Self { slack, origin, inner: Mutex::default() }
    }

    fn fires_at(&self, due: Duration) -> Duration {
        if self.slack.is_zero() {
            return due;
        }
        let past = due.saturating_sub(self.origin).as_nanos() % self.slack.as_nanos();
        due.saturating_add(self.slack - Duration::from_nanos(past as u64))
    }

    /// Returns whether the control thread must be woken to see the change.
    pub fn replace(&self, id: ThreadId, old: Option<Duration>, new: Option<Duration>) -> bool {
        let mut inner = self.inner.lock();
        if let Some(old) = old {
            inner.due.remove(&(old, id));
        }
        inner.due.extend(new.map(|new| (new, id)));
        let sooner = new.is_some_and(|new| self.fires_at(new) < inner.watched_until);
        if sooner {
            inner.watched_until = Duration::ZERO;
        }
        sooner
    }

    pub fn take_due(&self, now: Duration) -> Vec<ThreadId> {
        let mut inner = self.inner.lock();
        inner.watched_until = Duration::ZERO;
        let due = inner.due.extract_if(..=(now, ThreadId(u64::MAX)), |_| true);
        due.map(|(_, id)| id).collect()
    }

    /// The control thread is about to sleep until what this returns.
    pub fn watch(&self) -> Option<Duration> {
        let mut inner = self.inner.lock();
        let first = inner.due.first().map(|&(at, _)| self.fires_at(at));
        inner.watched_until = first.unwrap_or(Duration::MAX);
        first
    }
}

#[test]
fn timers_within_one_slack_share_a_wake_up_and_none_is_early() {
    let ms = Duration::from_millis;
    let timers = Timers::new(ms(100), ms(7));
    timers.replace(ThreadId(0), None, Some(ms(190)));
    assert_eq!(timers.watch(), Some(ms(207)));
    assert!(!timers.replace(ThreadId(1), None, Some(ms(110))));
    assert!(timers.replace(ThreadId(2), None, Some(ms(100))));
    assert_eq!(timers.take_due(ms(107)), [ThreadId(2)]);
    assert_eq!(timers.take_due(ms(207)), [ThreadId(1), ThreadId(0)]);
}
