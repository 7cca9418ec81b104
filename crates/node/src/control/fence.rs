//! Stops every worker while the node has no lease, which is this node's part of P1.
//!
//! Workers are given the deadline and hold their own threads back. The signal is for one that does not.

use crate::hosting::stop::Reason;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_sabotage::{Bug, planted};
use tidewater_worker::lease_clock;

/// An honest worker needs no signal. This spares it one if the renewal is only a little late.
/// The signal is then repeated as often, since anyone may have resumed the worker.
const GRACE: Duration = Duration::from_millis(100);

/// All its times are on the lease clock.
#[derive(Default)]
pub struct Fence {
    deadline: Duration,
    /// When the workers were last told to stop, if they are stopped.
    stopped_at: Option<Duration>,
}

#[derive(Debug, PartialEq)]
enum Action {
    StopWorkers,
    ResumeWorkers,
}

impl Fence {
    pub fn deadline(&self) -> Duration {
        self.deadline
    }

    pub fn has_lapsed(&self, now: Duration) -> bool {
        now > self.deadline
    }

    pub fn is_fenced(&self) -> bool {
        self.stopped_at.is_some()
    }

    fn next_stop(&self) -> Duration {
        self.deadline.max(self.stopped_at.unwrap_or_default()) + GRACE
    }

    fn step(&mut self, now: Duration) -> Option<Action> {
        if now < self.deadline + GRACE {
            return self.stopped_at.take().map(|_| Action::ResumeWorkers);
        }
        (now >= self.next_stop()).then(|| {
            self.stopped_at = Some(now);
            Action::StopWorkers
        })
    }
}

impl Session {
    pub fn on_renewal(&mut self, deadline: Duration, lease: Duration) {
        self.shed_or_resume(deadline, lease);
        let deadline = if planted(Bug::SkipFence) { 2 * deadline } else { deadline };
        self.fence.deadline = deadline;
        for worker in self.jobs.values().filter_map(|hosted| hosted.worker.as_ref()) {
            worker.process.set_lease(deadline);
        }
    }

    /// Returns when it must next be called.
    pub fn enforce_fence(&mut self, now: Instant) -> Instant {
        let lease_now = lease_clock();
        if let Some(action) = self.fence.step(lease_now) {
            for worker in self.jobs.values_mut().filter_map(|hosted| hosted.worker.as_mut()) {
                worker.set_stopped(Reason::Fenced, action == Action::StopWorkers, now);
            }
        }
        now + self.fence.next_stop().saturating_sub(lease_now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_are_stopped_again_and_again_until_the_lease_is_renewed() {
        let ms = Duration::from_millis;
        let mut fence = Fence { deadline: ms(3000), stopped_at: None };
        assert_eq!(fence.step(ms(3099)), None);
        assert_eq!(fence.step(ms(3100)), Some(Action::StopWorkers));
        assert_eq!(fence.step(ms(3150)), None);
        assert_eq!(fence.step(ms(3200)), Some(Action::StopWorkers));

        fence.deadline = ms(3050);
        assert_eq!(fence.step(ms(3250)), None, "this renewal came too late");
        assert!(fence.is_fenced());

        fence.deadline = ms(6000);
        assert_eq!(fence.step(ms(3260)), Some(Action::ResumeWorkers));
        assert!(!fence.is_fenced());
    }
}
