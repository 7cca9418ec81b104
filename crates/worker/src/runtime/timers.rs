//! When each thread next needs attention. A thread has at most one entry.
//!
//! Invariant: the poller's alarm is set for no later than the first entry fires.

use super::poller::Poller;
use parking_lot::Mutex;
use std::{collections::BTreeSet, time::Duration};
use tidewater_model::ThreadId;

pub struct Timers {
    poller: &'static Poller,
    /// Unless it is zero, timers fire only at multiples of this after `origin`.
    pub slack: Duration,
    /// It differs between workers, so that those of one machine do not all wake together.
    origin: Duration,
    inner: Mutex<Inner>,
}

#[derive(Default)]
struct Inner {
    due: BTreeSet<(Duration, ThreadId)>,
    alarm: Option<Duration>,
}

impl Timers {
    pub fn new(poller: &'static Poller, slack: Duration, origin: Duration) -> Self {
        Self { poller, slack, origin, inner: Mutex::default() }
    }

    fn fires_at(&self, due: Duration) -> Duration {
        if self.slack.is_zero() {
            return due;
        }
        let past = due.saturating_sub(self.origin).as_nanos() % self.slack.as_nanos();
        due.saturating_add(self.slack - Duration::from_nanos(past as u64))
    }

    pub fn replace(&self, id: ThreadId, old: Option<Duration>, new: Option<Duration>) {
        let mut inner = self.inner.lock();
        if let Some(old) = old {
            inner.due.remove(&(old, id));
        }
        inner.due.extend(new.map(|new| (new, id)));
        let new = new.map(|new| self.fires_at(new));
        if new.is_some_and(|new| inner.alarm.is_none_or(|alarm| new < alarm)) {
            inner.alarm = new;
            self.poller.set_alarm(new);
        }
    }

    pub fn take_due(&self, now: Duration) -> Vec<ThreadId> {
        let mut inner = self.inner.lock();
        if inner.alarm.is_none_or(|alarm| now < alarm) {
            return Vec::new();
        }
        let due = inner.due.extract_if(..=(now, ThreadId(u64::MAX)), |_| true);
        let due = due.map(|(_, id)| id).collect();
        inner.alarm = inner.due.first().map(|&(at, _)| self.fires_at(at));
        self.poller.set_alarm(inner.alarm);
        due
    }
}

#[test]
fn timers_within_one_slack_share_a_wake_up_and_none_is_early() {
    let ms = Duration::from_millis;
    let poller = Poller::new(crate::chute::Chute::new_doorbell().unwrap()).unwrap();
    let timers = Timers::new(Box::leak(poller.into()), ms(100), ms(7));
    let alarm_after = |id, due| {
        timers.replace(ThreadId(id), None, Some(ms(due)));
        timers.inner.lock().alarm
    };
    assert_eq!(alarm_after(0, 190), Some(ms(207)));
    assert_eq!(alarm_after(1, 110), Some(ms(207)));
    assert_eq!(alarm_after(2, 100), Some(ms(107)));
    assert_eq!(timers.take_due(ms(107)), [ThreadId(2)]);
    assert_eq!(timers.take_due(ms(207)), [ThreadId(1), ThreadId(0)]);
}
