//! The leader's background work, which is planning and trying again to place jobs: when it may be
//! done, and which job is next.
//!
//! Invariant: however slow a plan is and however many jobs wait, each of the two takes no more than a
//! quarter of the time. So neither starves the other, and heartbeats and requests always have the rest.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;
use tidewater_model::{JobId, TenantId};

/// The work may take one part in this many of the time,
const DUTY_DIVISOR: u32 = 4;
/// and this much more after a rest.
const BURST: Duration = Duration::from_millis(50);
/// Work that seems to have taken far longer than any does was interrupted by a pause of the process.
const LONGEST_REST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Duty {
    /// When the work so far will have been paid for.
    paid_at: Duration,
}

#[derive(Default)]
pub struct Backlog {
    pub planning: Duty,
    pub placing: Duty,
    /// No queue is empty.
    queues: BTreeMap<TenantId, VecDeque<JobId>>,
    last_served: Option<TenantId>,
}

impl Duty {
    pub fn may_work(&self, now: Duration) -> bool {
        self.paid_at <= now + BURST * DUTY_DIVISOR
    }

    pub fn charge(&mut self, began: Duration, took: Duration) {
        let paid_at = self.paid_at.max(began) + took * DUTY_DIVISOR;
        self.paid_at = paid_at.min(began + took + LONGEST_REST);
    }
}

impl Backlog {
    /// Queues a job that has not been tried yet, ahead of its tenant's others.
    pub fn push_front(&mut self, tenant: TenantId, job: JobId) {
        self.queues.entry(tenant).or_default().push_front(job);
    }

    /// Queues the waiting jobs of each tenant whose jobs have all had their turn.
    pub fn refill(&mut self, waiting: impl IntoIterator<Item = (TenantId, JobId)>) {
        let unfinished = BTreeSet::from_iter(self.queues.keys().copied());
        for (tenant, job) in waiting.into_iter().filter(|it| !unfinished.contains(&it.0)) {
            self.queues.entry(tenant).or_default().push_back(job);
        }
    }

    /// Tenants take turns, so that one's many jobs do not hold up another's.
    pub fn pop(&mut self) -> Option<JobId> {
        let later = self.queues.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        let tenant = *later.chain(&self.queues).next()?.0;
        self.last_served = Some(tenant);
        let queue = self.queues.get_mut(&tenant)?;
        let job = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&tenant);
        }
        job
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_is_always_due_takes_a_quarter_of_the_time() {
        for took in [1, 60, 900].map(Duration::from_millis) {
            let (mut duty, mut now, mut busy) = (Duty::default(), Duration::ZERO, Duration::ZERO);
            while now < Duration::from_secs(100) {
                if duty.may_work(now) {
                    duty.charge(now, took);
                    (now, busy) = (now + took, busy + took);
                } else {
                    now += Duration::from_millis(1);
                }
            }
            assert!((24..27).contains(&busy.as_secs()), "{busy:?}");
        }
    }

    #[test]
    fn every_job_gets_a_turn_and_a_tenant_with_few_gets_one_after_each_plan() {
        let many = (0..100).map(|job| (TenantId(1), JobId(job)));
        let waiting = Vec::from_iter(many.chain([(TenantId(2), JobId(999))]));
        let mut backlog = Backlog::default();
        for job in 0..200 {
            backlog.refill(waiting.clone());
            assert_eq!([backlog.pop(), backlog.pop()], [Some(JobId(job % 100)), Some(JobId(999))]);
        }
    }
}
