//! One job's or one tenant's time by state: in all, and in the last minute.

use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::api::ThreadTime;
use tidewater_model::thread_time::{Clock, State, Times};

const MARK_EVERY: Duration = Duration::from_secs(10);
const RECENT: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Account {
    clock: Clock,
    /// Earlier totals, oldest first. Never empty.
    marks: VecDeque<(Duration, Times)>,
}

impl Account {
    pub fn new(now: Duration, so_far: Times) -> Self {
        let mut clock = Clock::default();
        clock.add(so_far);
        Self { clock, marks: [(now, so_far)].into() }
    }

    pub fn count(&mut self, now: Duration, state: State, more: i64) {
        self.mark(now);
        self.clock.count(now, state, more);
    }

    pub fn add(&mut self, now: Duration, times: Times) {
        self.mark(now);
        self.clock.add(times);
    }

    pub fn total(&self, now: Duration) -> Times {
        self.clock.read(now)
    }

    pub fn show(&self, now: Duration) -> ThreadTime {
        let mut this = self.clone();
        this.mark(now);
        let (total, (from, before)) = (this.total(now), this.marks[0]);
        let recent = (total - before).scaled(1.0 / (now - from).as_secs_f64().max(1e-3));
        ThreadTime { total_s: total.seconds(), recent_threads: recent.seconds() }
    }

    /// Makes the marks that have come due since the last change, so that no timer is needed.
    fn mark(&mut self, now: Duration) {
        let oldest = now.saturating_sub(RECENT);
        let mut at = oldest.max(self.marks[self.marks.len() - 1].0 + MARK_EVERY);
        while at <= now {
            self.marks.push_back((at, self.clock.read(at)));
            at += MARK_EVERY;
        }
        self.marks.retain(|mark| mark.0 >= oldest);
    }
}
