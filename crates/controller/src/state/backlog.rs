//! The leader's work that grows with the cluster, which is planning, placing new jobs at once, and
//! placing those that wait: when it may be done, and which job is next.
//!
//! Invariant: however slow a plan is and however many jobs come or wait, each of the three takes no more than a
//! quarter of the time. So none starves another, and heartbeats and requests always have the rest.
//!
//! Most of a job's placing is a survey of the cluster. Jobs that would wait long for one each share one, so the
//! longer the backlog is, the faster it is worked off.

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
/// A job that is placed faster than this has had no survey worth sharing.
const QUICK: Duration = Duration::from_millis(2);
const MOST_SHARERS: usize = 256;

#[derive(Default)]
pub struct Duty {
    /// When the work so far will have been paid for.
    paid_at: Duration,
}

#[derive(Default)]
pub struct Backlog {
    pub planning: Duty,
    admitting: Duty,
    pub placing: Duty,
    /// What the last slow placing of one job took, halved at each quick one since.
    survey: Duration,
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
    /// Notes the time that one job took by itself.
    pub fn note_try(&mut self, took: Duration) {
        self.survey = if took < QUICK { self.survey / 2 } else { took };
    }

    /// The same for a job that did not wait.
    pub fn note_admission(&mut self, began: Duration, took: Duration) {
        self.note_try(took);
        if took >= QUICK {
            self.admitting.charge(began, took);
        }
    }

    /// Whether a new job may be placed at once, and by itself.
    pub fn may_admit(&self, now: Duration) -> bool {
        self.admitting.may_work(now) && (self.survey < QUICK || self.queues.is_empty())
    }

    /// The next jobs in turn, if they should share a survey.
    pub fn sharers(&self) -> Option<Vec<JobId>> {
        if self.survey < QUICK {
            return None;
        }
        let mut queues = Vec::from_iter(&self.queues);
        queues.sort_by_key(|&(&tenant, _)| Some(tenant) <= self.last_served);
        let mut queues = VecDeque::from_iter(queues.into_iter().map(|(_, queue)| queue.iter()));
        let mut next = Vec::new();
        while let Some(mut queue) = queues.pop_front().filter(|_| next.len() < MOST_SHARERS) {
            if let Some(&job) = queue.next() {
                next.push(job);
                queues.push_back(queue);
            }
        }
        (next.len() > 1 && self.survey * next.len() as u32 > BURST).then_some(next)
    }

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
    fn the_jobs_that_are_next_share_a_survey_only_while_surveys_are_slow() {
        let mut backlog = Backlog::default();
        backlog.refill((0..400).map(|job| (TenantId((job % 7).min(3) as _), JobId(job))));
        backlog.pop();
        assert_eq!(backlog.sharers(), None);
        backlog.note_try(Duration::from_millis(20));
        let sharers = backlog.sharers().unwrap();
        assert_eq!(sharers, Vec::from_iter((0..MOST_SHARERS).flat_map(|_| backlog.pop())));
        (0..4).for_each(|_| backlog.note_try(Duration::ZERO));
        assert_eq!(backlog.sharers(), None);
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
