//! A worker's load, which is the sum of its processes'.

use std::{mem, time::Duration};

/// What a worker claims about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The integral of `runnable_now` over time. It never falls.
    pub runnable_time: Duration,
    /// The time for which `runnable_now` has been above zero. It never falls.
    pub busy_time: Duration,
    /// How often a thread has stopped to wait for another.
    pub waits: u64,
    /// The time that runners have spent spinning while they waited for mail.
    pub spun_time: Duration,
    /// Threads that want a CPU, whether or not they are allowed one.
    pub runnable_now: u64,
    /// The units of work reported by threads while they were here.
    pub progress: u64,
    pub mail_bytes: u64,
    /// The part of that which checkpoints will free.
    pub received_mail_bytes: u64,
    /// Threads that do not only wait for other threads or for room for mail, and those that wait to send.
    pub active_threads: u64,
    pub blocked_senders: u64,
    /// Threads that wait, and still expect an answer from a particular thread.
    pub expectant_threads: u64,
    /// About how many of the worker's mappings its threads take, and how many threads those are.
    pub mappings: u64,
    pub mapped_threads: u64,
}

impl Load {
    /// Leaves out mail, which processes count together, and mappings, which limit only threads that share a process.
    pub(super) fn plus(self, other: Self) -> Self {
        Self {
            runnable_time: self.runnable_time.saturating_add(other.runnable_time),
            busy_time: self.busy_time.saturating_add(other.busy_time),
            waits: self.waits.saturating_add(other.waits),
            spun_time: self.spun_time.saturating_add(other.spun_time),
            runnable_now: self.runnable_now.saturating_add(other.runnable_now),
            progress: self.progress.saturating_add(other.progress),
            received_mail_bytes: self.received_mail_bytes.saturating_add(other.received_mail_bytes),
            active_threads: self.active_threads.saturating_add(other.active_threads),
            blocked_senders: self.blocked_senders.saturating_add(other.blocked_senders),
            expectant_threads: self.expectant_threads.saturating_add(other.expectant_threads),
            ..Self::default()
        }
    }

    /// What still counts once the process has ended.
    pub(super) fn totals(self) -> Self {
        let Self { runnable_time, busy_time, waits, spun_time, progress, .. } = self;
        Self { runnable_time, busy_time, waits, spun_time, progress, ..Self::default() }
    }
}

/// The most time for which any of several processes can have been busy.
#[derive(Debug, Default)]
pub struct BusyTime {
    at: Duration,
    sum: Duration,
    total: Duration,
}

impl BusyTime {
    /// Takes the sum of their own busy times.
    pub fn update(&mut self, now: Duration, sum: Duration) -> Duration {
        let elapsed = now.saturating_sub(mem::replace(&mut self.at, now));
        self.total += sum.saturating_sub(mem::replace(&mut self.sum, sum)).min(elapsed);
        self.total
    }
}

#[test]
fn processes_that_are_busy_at_once_count_once() {
    let (mut busy, s) = (BusyTime::default(), Duration::from_secs);
    let totals = [(10, 0), (12, 8), (20, 9)].map(|(now, sum)| busy.update(s(now), s(sum)));
    assert_eq!(totals, [0, 2, 3].map(s));
}
