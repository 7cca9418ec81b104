//! Whether a thread's next child should run inline, going by those before it.
//!
//! It should if the thread joins its children soon, if its node gets through as many as it has at once before
//! other nodes could, and if little has been wasted on children that had to be thrown away.

use crate::thread_io::limits::{INLINE_CHILDREN, INLINE_LIFE, UNRECORDED_CHILDREN};
use crate::wire::worker::{Loan, LoanSize};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::ThreadId;

/// About what the ordinary way adds to a child's life.
const DELAY_S: f64 = 0.01;
/// And what it adds to a batch's for each child, since one node and the directory take them in turn.
const TURN_S: f64 = 0.00025;
/// What may be wasted for each short child that went the ordinary way.
const TRIAL_S: f64 = DELAY_S / 40.0;
const MOST_SAVED_S: f64 = 1.0;
const WIDTH_MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub struct Policy {
    /// The latest children that have not been joined, and when they were spawned.
    young: VecDeque<(ThreadId, Duration)>,
    /// The most of those that there have lately been, and when.
    width: (u64, Duration),
    /// The time that inlining has saved, less what it has wasted.
    balance_s: f64,
    /// A moving mean of the children's CPU time.
    child_s: f64,
    node_cpus: f64,
    size: LoanSize,
}

impl Default for Policy {
    fn default() -> Self {
        let (young, width) = Default::default();
        let size = LoanSize { children: 0, child_bytes: 0, ids: 1024 };
        Self { young, width, balance_s: -1.5 * TRIAL_S, child_s: 0.0, node_cpus: f64::MAX, size }
    }
}

impl Policy {
    /// The loan that the next child needs, if it should run inline.
    pub fn wanted(&mut self, now: Duration) -> Option<LoanSize> {
        self.forget_old(now);
        let width = self.young.len() as u64 + 1;
        if width >= self.width.0 || now > self.width.1 + WIDTH_MEMORY {
            self.width = (width, now);
        }
        let size = LoanSize { children: self.width.0.min(INLINE_CHILDREN), ..self.size };
        (self.balance_s >= 0.0 && !self.are_too_long() && size.is_allowed()).then_some(size)
    }

    /// For how many children's time the last of a batch would wait for a CPU here.
    fn queued(&self) -> f64 {
        self.width.0 as f64 / self.node_cpus - self.node_cpus.recip().max(1.0)
    }

    fn are_too_long(&self) -> bool {
        self.queued() * self.child_s >= DELAY_S + TURN_S * self.width.0 as f64
    }

    fn forget_old(&mut self, now: Duration) {
        while self.young.pop_front_if(|(_, at)| *at + INLINE_LIFE / 2 < now).is_some() {}
    }

    pub fn on_spawn(&mut self, child: ThreadId, now: Duration) {
        if self.young.len() >= UNRECORDED_CHILDREN {
            self.young.pop_front();
        }
        self.young.push_back((child, now));
    }

    pub fn on_join(&mut self, child: ThreadId, now: Duration) {
        self.forget_old(now);
        let at = self.young.iter().position(|&(id, _)| id == child);
        if let Some((_, spawned_at)) = at.and_then(|at| self.young.remove(at)) {
            self.child_s = self.child_s.min(now.saturating_sub(spawned_at).as_secs_f64());
            // Only inline children are timed, so the mean must fade, or one slow child would settle it for good.
            if self.are_too_long() {
                self.child_s -= TRIAL_S / self.queued();
            }
            self.add(TRIAL_S);
        }
    }

    pub fn on_finish(&mut self, cpu_time: Duration) {
        // One slow child says little of a wide batch.
        self.child_s += (cpu_time.as_secs_f64() - self.child_s) / self.width.0.max(8) as f64;
        self.add(DELAY_S / self.width.0 as f64);
    }

    pub fn on_waste(&mut self, time: Duration) {
        self.add(-time.as_secs_f64() - DELAY_S / self.width.0 as f64);
    }

    pub fn on_shortage(&mut self, charge_bytes: u64) {
        let ample_bytes = charge_bytes.saturating_add(charge_bytes / 2);
        if ample_bytes <= LoanSize::MOST.child_bytes {
            self.size.child_bytes = self.size.child_bytes.max(ample_bytes);
        }
    }

    pub fn on_loan(&mut self, loan: Option<&Loan>) {
        match loan {
            Some(loan) => self.node_cpus = loan.node_cpus,
            // The quota is tight, and asking again would make others wait.
            None => self.balance_s = -5.0 * DELAY_S,
        }
    }

    pub fn on_return(&mut self, loan: &Loan) {
        let used = self.size.ids.saturating_sub(loan.ids.end - loan.ids.start);
        self.size.ids = (8 * used).clamp(1024, LoanSize::MOST.ids);
    }

    fn add(&mut self, seconds: f64) {
        self.balance_s = (self.balance_s + seconds).min(MOST_SAVED_S);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,000 batches of 100 run inline on two CPUs.
    fn wide_inline_batches(child: Duration) -> usize {
        let (mut policy, mut now) =
            (Policy { node_cpus: 2.0, ..Policy::default() }, Duration::ZERO);
        let is_inline = |_: &u64| {
            let mut are_inline = true;
            for id in 0..100 {
                if policy.wanted(now).is_some() {
                    policy.on_finish(child);
                } else {
                    are_inline = false;
                }
                policy.on_spawn(ThreadId(id), now);
            }
            now += Duration::from_millis(40);
            (0..100).for_each(|id| policy.on_join(ThreadId(id), now));
            are_inline
        };
        (0..1000).filter(is_inline).count()
    }

    #[test]
    fn a_wide_batch_runs_inline_only_if_other_nodes_would_be_no_quicker() {
        assert!(wide_inline_batches(Duration::from_micros(400)) > 990);
        assert_eq!(wide_inline_batches(Duration::from_millis(5)), 0);
    }

    /// How many of 1,000 batches of four run inline on half a CPU, given each batch's CPU time for a child.
    fn inline_batches(child_ms: impl Fn(u64) -> u64) -> usize {
        let (mut policy, mut now) =
            (Policy { node_cpus: 0.5, ..Policy::default() }, Duration::ZERO);
        let is_inline = |&batch: &u64| {
            let mut are_inline = true;
            for child in 0..4 {
                are_inline &= policy.wanted(now).is_some();
                policy.on_spawn(ThreadId(child), now);
            }
            let time = Duration::from_millis(child_ms(batch));
            now += if are_inline { 8 * time } else { 2 * time + Duration::from_millis(10) };
            for child in 0..4 {
                if are_inline {
                    policy.on_finish(time);
                }
                policy.on_join(ThreadId(child), now);
            }
            are_inline
        };
        (0..1000).filter(is_inline).count()
    }

    #[test]
    fn one_slow_batch_does_not_end_inlining_for_good() {
        assert!(inline_batches(|batch| if batch == 10 { 15 } else { 1 }) > 900);
    }

    #[test]
    fn children_that_stay_too_long_are_seldom_tried_inline() {
        assert!(inline_batches(|_| 15) < 50);
    }
}
