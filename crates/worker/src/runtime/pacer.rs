//! Holds runners back when the lease is nearly over, or the worker has had its share of CPU.
//!
//! The share is a token bucket that is charged with the whole process's CPU time, by the kernel's
//! count, so the control thread's work is paid for although it is never held back.
//!
//! A worker keeps about as many runners going as its rate has CPUs, instead of all of them by fits.
//! The kernel divides cores by runner, so fits would crowd out a neighbour with one thread, which
//! can never make the time up.

use crate::kernel::{futex_wait, lease_clock, read_clock};
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

/// How often a busy runner is interrupted.
pub const TICK: Duration = Duration::from_millis(2);
/// Each interrupt costs about 30 µs. So a runner whose threads only compute has them this seldom, if it may.
const LONGEST_TICK: Duration = Duration::from_millis(16);
/// A paced worker's runners together may run this far past a cut in its rate.
const MOST_UNCHECKED: Duration = Duration::from_millis(32);
/// A thread that is let run now is interrupted within a tick, and so before the lease ends.
const LEASE_MARGIN: Duration = TICK.saturating_mul(2);

/// How long a worker may save up its rate for.
const BURST_S: f64 = 0.02;
/// How long a runner stands aside for, while others carry on.
const SPELL_S: f64 = 0.012;
const LEAST_DEPTH_S: f64 = 0.002;
/// More than a tick on many runners, and less than would stall a worker for long.
const DEEPEST_DEBT_S: f64 = 0.2;
/// A busy worker alone on a node of one CPU is given a little less, to pay for its control thread.
const NEARLY_A_CPU: f64 = 0.85;
const HIGHEST_RATE: f64 = 1e4;

pub struct Pacer {
    page: &'static SharedPage,
    bucket: Mutex<Bucket>,
    /// The runners that have been given a [`Hold`].
    held: AtomicUsize,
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
        Self { page, bucket: Mutex::new(bucket), held: AtomicUsize::new(0) }
    }

    /// The longest tick, up to about `wanted`, that ends before any [`Hold`] could be due. It follows a [`Pacer::check`].
    pub fn longest_tick(&self, wanted: Duration, awake: usize) -> Duration {
        let of_lease = self.page.lease().saturating_sub(lease_clock()) / 2;
        let mut longest = wanted.min(LONGEST_TICK).min(of_lease);
        if self.page.is_paced() {
            let running = awake.saturating_sub(self.held.load(SeqCst)).max(1);
            longest =
                self.bucket.lock().lasts(running, longest.min(MOST_UNCHECKED / running as u32));
        }
        // Few lengths, so that the timer is seldom set.
        TICK * (1 << (longest.div_duration_f64(TICK) as u32).max(1).ilog2())
    }

    /// `None`: the caller may run threads until its next interrupt, which must be armed already.
    /// If that is over a [`TICK`] away, it must ask for [`Pacer::longest_tick`] too.
    /// Otherwise it must [`Pacer::wait`]. `awake` counts the runners that are not idle.
    pub fn check(&self, awake: usize) -> Option<Hold> {
        let changes = self.page.changes.load(SeqCst);
        // Cores change hands too often under an arbiter to read the process's clock each time.
        let is_arbitrated = self.page.grants.are_required.load(SeqCst) && !self.page.is_paced();
        let mut is_untended = false;
        if is_arbitrated {
            let now = lease_clock();
            is_untended = !self.page.grants.are_tended(now);
            if !is_untended && now + LEASE_MARGIN < self.page.lease() {
                return None;
            }
        }
        let mut bucket = self.bucket.lock();
        let now = lease_clock();
        bucket.update(now, cpu_time(), self.page.rate().min(HIGHEST_RATE));
        let time = if now + LEASE_MARGIN >= self.page.lease() {
            None
        } else if !self.page.is_paced() && !is_untended {
            // What the kernel gives beyond the rate was idle, and is not owed.
            bucket.tokens_s = bucket.tokens_s.max(0.0);
            return None;
        } else if bucket.rate <= 0.0 {
            None
        } else {
            Some(bucket.wait(awake.saturating_sub(self.held.load(SeqCst)))?)
        };
        // Nothing wakes it when the arbiter is back.
        let time = if is_untended {
            Some(time.map_or(LONGEST_TICK, |it| it.min(LONGEST_TICK)))
        } else {
            time
        };
        self.held.fetch_add(1, SeqCst);
        Some(Hold { changes, time })
    }

    /// Whether the worker is due about a whole CPU, has lately used less, and no other wants the rest.
    pub fn has_a_cpu_to_spare(&self) -> bool {
        let bucket = self.bucket.lock();
        let is_contended = self.page.is_contended.load(SeqCst);
        !is_contended && bucket.rate >= NEARLY_A_CPU && bucket.tokens_s > depth_s(bucket.rate) / 2.0
    }

    /// Sleeps until the hold may have lifted.
    pub fn wait(&self, hold: Hold) {
        futex_wait(&self.page.changes, hold.changes, hold.time);
        self.held.fetch_sub(1, SeqCst);
    }
}

fn cpu_time() -> Duration {
    read_clock(libc::CLOCK_PROCESS_CPUTIME_ID).expect("a process can read its own clock")
}

fn depth_s(rate: f64) -> f64 {
    (rate * BURST_S).max(LEAST_DEPTH_S)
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
        let tokens_s = (self.tokens_s + earned - spent).clamp(-DEEPEST_DEBT_S, depth_s(rate));
        *self = Self { rate, tokens_s, at: now, cpu_time };
    }

    fn needed_s(&self, running: usize) -> f64 {
        let beyond = running.max(1) as f64 - self.rate.ceil();
        (beyond * depth_s(self.rate) / 2.0).max(-DEEPEST_DEBT_S / 4.0)
    }

    /// How long so many runners can go on before one must stand aside, up to `longest`.
    fn lasts(&self, running: usize, longest: Duration) -> Duration {
        let (spare_s, drain) = (self.tokens_s - self.needed_s(running), running as f64 - self.rate);
        match spare_s >= drain * longest.as_secs_f64() {
            true => longest,
            false => Duration::try_from_secs_f64(spare_s / drain).unwrap_or_default().min(longest),
        }
    }

    /// How long one of `running` runners should stand aside, if at all. The one that the rate pays
    /// for in part stops at any debt, those before it only at a deep one, and any more need savings.
    fn wait(&self, running: usize) -> Option<Duration> {
        const LONGEST_S: f64 = 3600.0;
        let needed_s = self.needed_s(running);
        // Beside others it stays away for longer: each return may land it on a busy core.
        let others = running.saturating_sub(1) as f64;
        let (saved_s, earning) = match others > 0.0 && others < self.rate {
            true => (SPELL_S * (self.rate - others).min(1.0), (self.rate - others).min(1.0)),
            false => (LEAST_DEPTH_S / 4.0, self.rate),
        };
        let time_s = ((needed_s + saved_s - self.tokens_s) / earning).min(LONGEST_S);
        (self.tokens_s < needed_s).then(|| Duration::from_secs_f64(time_s))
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
                match bucket.wait(1) {
                    Some(time) => now += time,
                    None => (now, used) = (now + TICK, used + TICK),
                }
            }
            assert!((used.div_duration_f64(now) / rate - 1.0).abs() < 0.01, "{used:?} at {rate}");
        }
    }

    #[test]
    fn many_greedy_runners_get_the_rate_with_as_few_going_as_it_pays_for() {
        for rate in [0.4, 1.0, 1.3, 5.5] {
            let (mut bucket, mut used, mut running) = (bucket(rate), Duration::ZERO, 8);
            for tick in 1..=10_000 {
                bucket.update(tick * TICK, used, rate);
                running =
                    (1..=running + 1).rev().find(|&it| bucket.wait(it).is_none()).unwrap_or(0);
                assert!(
                    (rate.floor()..=rate.ceil()).contains(&(running as f64)),
                    "{running} at {rate}"
                );
                used += running as u32 * TICK;
            }
            assert!((used.div_duration_f64(10_000 * TICK) / rate - 1.0).abs() < 0.01);
        }
    }

    #[test]
    fn a_long_tick_ends_before_any_runner_must_stand_aside() {
        for (rate, running) in [(0.3, 1), (0.95, 1), (1.5, 1), (1.5, 2), (5.5, 6)] {
            let mut bucket = Bucket { tokens_s: depth_s(rate) / 4.0, ..bucket(rate) };
            let time = bucket.lasts(running, LONGEST_TICK).mul_f64(0.999);
            bucket.update(time, running as u32 * time, rate);
            assert!(time > TICK && bucket.wait(running).is_none(), "{time:?} at {rate}");
        }
        assert_eq!(bucket(0.5).lasts(1, LONGEST_TICK), Duration::ZERO);
    }

    #[test]
    fn idleness_earns_only_a_short_burst() {
        let (mut bucket, hour) = (bucket(0.5), Duration::from_secs(3600));
        bucket.update(hour, Duration::ZERO, 0.5);
        assert_eq!(bucket.wait(1), None);
        bucket.update(hour, Duration::from_millis(11), 0.5);
        assert!(bucket.wait(1).is_some());
    }
}
