//! Checks a worker's claim that it has threads to run against what the kernel has seen.
//!
//! CPU is set aside for such a claim, and a tenant that is not served runs up a lag that others must
//! pay back. So a worker that goes on leaving its rate unused, without waiting for a core, is taken to
//! want only what it uses. Its rate is not lowered, so it can prove itself at any time.
//!
//! A moment's claim to very many threads raises the mean for long, though the worker need use its rate only
//! for that moment. So the mean is checked too. Where it is not borne out, no moment counts for more threads
//! than the node has CPUs.

use std::time::Duration;
use tidewater_scheduler::Sample;

const WINDOW: Duration = Duration::from_secs(1);
/// An honest worker runs or waits for a core for more than this part of the CPU time that it claims.
const LEAST_USE: f64 = 0.7;
/// What it falls short of that is added up, in seconds at its rate. These are the bounds of the
/// sum, and the point past which the worker is doubted.
const MOST_CREDIT: f64 = 10.0;
const MOST_SHORTFALL: f64 = 3.5;
const DOUBTED_PAST: f64 = 3.0;

#[derive(Default)]
pub struct DemandCheck {
    /// The CPUs that the worker is free to use.
    pub rate: f64,
    /// The most that it could be given here.
    pub node_cpus: f64,
    last: Sample,
    /// What has been left out of its runnable and its busy time.
    discounts: [Duration; 2],
    window: Window,
    queued_time: Duration,
    /// Against what it claims at each moment, and against its mean claim over each window.
    shortfall: Shortfall,
    mean_shortfall: Shortfall,
}

#[derive(Default)]
struct Shortfall(f64);

impl Shortfall {
    fn add(&mut self, claimed_s: f64, used_s: f64, rate: f64) {
        if claimed_s > 0.0 {
            let offered_s = claimed_s.max(rate * WINDOW.as_secs_f64());
            self.0 += (LEAST_USE * claimed_s - used_s) / offered_s;
            self.0 = self.0.clamp(-MOST_CREDIT, MOST_SHORTFALL);
        }
    }

    fn is_doubted(&self) -> bool {
        self.0 > DOUBTED_PAST
    }
}

#[derive(Default)]
struct Window {
    began: Duration,
    /// All that it claimed, all that its rate allowed while it was busy, and the lesser at each moment.
    runnable_s: f64,
    allowed_s: f64,
    claimed_s: f64,
    used_s: f64,
}

impl DemandCheck {
    /// Returns what is believed of the sample. `queued_time` is how long the worker has waited for cores.
    pub fn check(
        &mut self,
        now: Duration,
        said: Sample,
        queued_time: impl FnOnce() -> Duration,
    ) -> Sample {
        let last = std::mem::replace(&mut self.last, said);
        let used = said.cpu_time.saturating_sub(last.cpu_time);
        let runnable = said.runnable_time.saturating_sub(last.runnable_time);
        let busy = said.busy_time.saturating_sub(last.busy_time);
        // While it is busy it has at least one thread to run, whatever it says.
        let (runnable_s, allowed_s) =
            (runnable.max(busy).as_secs_f64(), busy.as_secs_f64() * self.rate);
        self.window.runnable_s += runnable_s;
        self.window.allowed_s += allowed_s;
        self.window.claimed_s += runnable_s.min(allowed_s);
        self.window.used_s += used.as_secs_f64();
        if now >= self.window.began + WINDOW {
            let was_doubted = self.is_doubted();
            self.end_window(now, queued_time);
            if self.is_doubted() && !was_doubted {
                tracing::info!("the worker of job {} leaves the CPU that it claims idle", said.job);
            }
        }
        let is_doubted = self.is_doubted();
        if is_doubted {
            for (discount, claimed) in self.discounts.iter_mut().zip([runnable, busy]) {
                *discount += claimed.saturating_sub(used);
            }
        } else if self.mean_shortfall.is_doubted() {
            let most_threads = self.node_cpus.max(self.rate).ceil() as u32;
            self.discounts[0] += runnable.saturating_sub(busy.saturating_mul(most_threads));
        }
        Sample {
            runnable_time: said.runnable_time.saturating_sub(self.discounts[0]),
            busy_time: said.busy_time.saturating_sub(self.discounts[1]),
            runnable_now: if is_doubted { 0 } else { said.runnable_now },
            ..said
        }
    }

    fn is_doubted(&self) -> bool {
        self.shortfall.is_doubted()
    }

    fn end_window(&mut self, now: Duration, queued_time: impl FnOnce() -> Duration) {
        let Window { runnable_s, allowed_s, claimed_s, mut used_s, .. } =
            std::mem::replace(&mut self.window, Window { began: now, ..Window::default() });
        let mean_claim_s = runnable_s.min(allowed_s);
        if used_s < LEAST_USE * mean_claim_s {
            let before = std::mem::replace(&mut self.queued_time, queued_time());
            used_s += self.queued_time.saturating_sub(before).as_secs_f64();
        }
        for (shortfall, claimed_s) in
            [(&mut self.shortfall, claimed_s), (&mut self.mean_shortfall, mean_claim_s)]
        {
            // A kernel that does not count waits cannot show that a claim is false.
            if used_s >= LEAST_USE * claimed_s || !self.queued_time.is_zero() {
                shortfall.add(claimed_s, used_s, self.rate);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_scheduler::Governor;

    /// The threads believed runnable in the last second, of four that are always claimed. The worker has
    /// a rate of one CPU, and in each second runs and waits for a core for so many milliseconds.
    fn believed(seconds: impl IntoIterator<Item = (u64, u64)>) -> f64 {
        let mut check = DemandCheck { rate: 1.0, ..DemandCheck::default() };
        let (mut said, mut queued) = (Sample::default(), Duration::from_millis(1));
        let mut totals = [Duration::ZERO; 2];
        for (used_ms, queued_ms) in seconds {
            said.cpu_time += Duration::from_millis(used_ms);
            queued += Duration::from_millis(queued_ms);
            said.busy_time += WINDOW;
            said.runnable_time += 4 * WINDOW;
            totals = [totals[1], check.check(said.busy_time, said, || queued).runnable_time];
        }
        (totals[1] - totals[0]).as_secs_f64()
    }

    #[test]
    fn a_claim_is_doubted_only_while_the_worker_neither_runs_nor_waits_for_a_core() {
        assert_eq!(believed([(0, 0); 6]), 0.0);
        assert_eq!(believed([(500, 0); 20]), 0.5);
        assert_eq!(believed([(100, 900); 60]), 4.0);
        assert_eq!(believed([(0, 0); 60].into_iter().chain([(1000, 0); 2])), 4.0);
    }

    /// As one with a small rate does, after it has taken in many threads at once.
    #[test]
    fn a_worker_that_holds_itself_back_to_repay_an_overrun_is_believed() {
        assert_eq!(believed([(9000, 0)].into_iter().chain([(0, 0); 8])), 4.0);
    }

    /// The threads that the planner is told of, on average over a minute's second half. The worker is
    /// always busy, runs `threads` of them, and once a second claims a vast number for a moment.
    fn reported_of_spikes(rate: f64, threads: f64) -> f64 {
        const STEP: Duration = Duration::from_millis(20);
        let mut check = DemandCheck { rate, ..DemandCheck::default() };
        let (mut governor, mut sum) = (Governor::new(rate), 0.0);
        let mut said = Sample { runnable_now: 1, ..Sample::default() };
        for step in 1..=3000 {
            said.cpu_time += STEP.mul_f64(threads);
            said.busy_time += STEP;
            said.runnable_time += STEP.mul_f64(if step % 50 == 0 { 1e6 } else { threads + 1e-3 });
            let believed = check.check(step * STEP, said, || Duration::from_millis(1));
            governor.step(step * STEP, &[believed], || None);
            sum += if step > 1500 { governor.runnable(said.job) } else { 0.0 };
        }
        sum / 1500.0
    }

    #[test]
    fn a_busy_worker_claims_at_least_one_thread_whatever_it_says() {
        assert!(reported_of_spikes(1.0, 0.02) < 0.1);
    }

    #[test]
    fn a_moments_claim_does_not_keep_many_cpus_for_a_worker_that_uses_one() {
        assert!(reported_of_spikes(16.0, 1.0) < 2.0);
    }

    #[test]
    fn a_worker_that_uses_its_rate_is_believed_whatever_it_claims() {
        assert!(reported_of_spikes(16.0, 16.0) > 1000.0);
    }
}
