//! Holds runners back when the lease is nearly over, or the worker has had its share of CPU.
//!
//! The share is a token bucket that is charged with the whole process's CPU time, by the kernel's
//! count, so the control thread's work is paid for although it is never held back.

use crate::kernel::{futex_wait, lease_clock, read_clock};
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

/// How often a busy runner is interrupted.
pub const TICK: Duration = Duration::from_millis(2);
/// A thread that is let run now is interrupted within a tick, and so before the lease ends.
const LEASE_MARGIN: Duration = TICK.saturating_mul(2);

/// How long a worker may save up its rate for.
const BURST_S: f64 = 0.02;
const LEAST_DEPTH_S: f64 = 0.002;
/// More than a tick on many runners, and less than would stall a worker for long.
const DEEPEST_DEBT_S: f64 = 0.2;
const HIGHEST_RATE: f64 = 1e4;

pub struct Pacer {
    page: &'static SharedPage,
    bucket: Mutex<Bucket>,
}

/// Why a runner may not run.
pub struct Hold {
    changes: u32,
    time: Option<Duration>,
}

impl Pacer {
    pub fn new(page: &'static SharedPage) -> Self {
        let bucket =
            Bucket { rate: HIGHEST_RATE, tokens_s: 0.0, at: lease_clock(), cpu_time: cpu_time() };
        Self { page, bucket: Mutex::new(bucket) }
    }

    /// `None`: the caller may run threads until its next interrupt, which must be armed already.
    pub fn check(&self) -> Option<Hold> {
        let changes = self.page.changes.load(SeqCst);
        let mut bucket = self.bucket.lock();
        let now = lease_clock();
        bucket.update(now, cpu_time(), self.page.rate().min(HIGHEST_RATE));
        if now + LEASE_MARGIN >= self.page.lease() || bucket.rate <= 0.0 {
            return Some(Hold { changes, time: None });
        }
        bucket.wait().map(|time| Hold { changes, time: Some(time) })
    }

    /// Sleeps until the hold may have lifted.
    pub fn wait(&self, hold: Hold) {
        futex_wait(&self.page.changes, hold.changes, hold.time);
    }
}

fn cpu_time() -> Duration {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID).expect("a process can read its own clock")
}

struct Bucket {
    rate: f64,
    tokens_s: f64,
    at: Duration,
    cpu_time: Duration,
}

impl Bucket {
    fn update(&mut self, now: Duration, cpu_time: Duration, rate: f64) {
        let earned = self.rate * now.saturating_sub(self.at).as_secs_f64();
        let spent = cpu_time.saturating_sub(self.cpu_time).as_secs_f64();
        let depth = (rate * BURST_S).max(LEAST_DEPTH_S);
        let tokens_s = (self.tokens_s + earned - spent).clamp(-DEEPEST_DEBT_S, depth);
        *self = Self { rate, tokens_s, at: now, cpu_time };
    }

    /// How long until the debt is paid and a little is saved, if there is a debt.
    fn wait(&self) -> Option<Duration> {
        const LONGEST_S: f64 = 3600.0;
        let time_s = (LEAST_DEPTH_S / 4.0 - self.tokens_s) / self.rate;
        (self.tokens_s < 0.0).then(|| Duration::from_secs_f64(time_s.min(LONGEST_S)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bucket(rate: f64) -> Bucket {
        Bucket { rate, tokens_s: 0.0, at: Duration::ZERO, cpu_time: Duration::ZERO }
    }

    #[test]
    fn a_greedy_runner_gets_its_rate() {
        for rate in [0.01, 0.3, 0.95] {
            let (mut bucket, mut now, mut used) = (bucket(rate), Duration::ZERO, Duration::ZERO);
            while now < Duration::from_secs(60) {
                bucket.update(now, used, rate);
                match bucket.wait() {
                    Some(time) => now += time,
                    None => (now, used) = (now + TICK, used + TICK),
                }
            }
            assert!((used.div_duration_f64(now) / rate - 1.0).abs() < 0.01, "{used:?} at {rate}");
        }
    }

    #[test]
    fn idleness_earns_only_a_short_burst() {
        let (mut bucket, hour) = (bucket(0.5), Duration::from_secs(3600));
        bucket.update(hour, Duration::ZERO, 0.5);
        assert_eq!(bucket.wait(), None);
        bucket.update(hour, Duration::from_millis(11), 0.5);
        assert!(bucket.wait().is_some());
    }
}
