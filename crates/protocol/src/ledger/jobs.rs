//! How a tenant's jobs share its quota: who waits for whom, and what a job keeps through a fault.
//!
//! A *patient* request is not refused for quota that the tenant's other jobs hold. It waits until they free it.
//!
//! Invariants:
//! - A job that would itself pass the quota never waits so.
//! - Jobs do not wait for one another. Of those that would, the one that holds most *gives way*: it goes to disk,
//!   where it holds no quota. It is refused only if none of them can.
//! - Jobs that stand still do not keep, for long, quota with which another could go on. They give way too.
//! - What a job held when it lost threads goes to no other job until it has had that again, or has had
//!   the time to.

use super::Ledger;
use super::requests::{ASKED_WITHIN, Asker};
use crate::reservation::Class;
use crate::wire::control::Want;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{Amount, JobId, SessionId, TenantId};

/// A shorter wait is not worth a trip to the disk, unless it is a deadlock.
const STILL_AFTER: Duration = Duration::from_secs(3);
/// A job that has waited for this long is not counted on to release anything.
const RELEASED_WITHIN: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct QuotaWait {
    need: Amount,
    since: Duration,
    pub asked: Duration,
    must_give_way: bool,
}

/// What a job held before it lost threads, and the most that it has held since they were restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Loss {
    had: Amount,
    regained: Amount,
}

impl Loss {
    fn kept_beside(self, held: Amount) -> Amount {
        self.had - self.regained.at_least(held)
    }
}

impl Ledger {
    /// What a job holds that no recall or checkpoint would release.
    pub fn held_by(&self, job: JobId) -> Amount {
        self.pinned(job) + self.mail_room_of(job)
    }

    pub fn mail_room_of(&self, job: JobId) -> Amount {
        self.table.job_usage(job)[Class::MailRoom]
    }

    /// The job's requests are patient for as long as they take it to no more than so much. With no
    /// limit, its spawns are too.
    pub fn set_patience(&mut self, job: JobId, bytes: u64) {
        self.jobs.entry(job).and_modify(|job| job.patient_bytes = bytes);
    }

    pub fn set_may_give_way(&mut self, job: JobId, may_give_way: bool) {
        self.jobs.entry(job).and_modify(|job| job.may_give_way = may_give_way);
    }

    /// The jobs that are to give way, each with what it has asked for.
    pub fn take_deadlocked(&mut self) -> Vec<(JobId, Amount)> {
        let take = |(&(_, job), wait): (&(TenantId, JobId), &mut QuotaWait)| {
            std::mem::take(&mut wait.must_give_way).then_some((job, wait.need))
        };
        self.quota_waits.iter_mut().filter_map(take).collect()
    }

    /// The other jobs of this one's tenant that wait for quota, if it holds any.
    pub fn waiting_for_quota_beside(&self, job: JobId) -> Vec<(JobId, Amount)> {
        let waits = self
            .jobs
            .get(&job)
            .into_iter()
            .flat_map(|it| self.quota_waits.range(jobs_of(it.tenant)));
        waits.map(|(key, wait)| (key.1, wait.need)).filter(|it| it.0 != job).collect()
    }

    /// Whether a job that has given way could have so much again, or all of a quota that is smaller.
    pub fn may_come_back(&mut self, job: JobId, need: Amount) -> bool {
        let tenant = self.jobs[&job].tenant;
        let account = &self.accounts[&tenant];
        let need = need.at_most(account.quota - self.pinned(job));
        let want =
            Want { tenant, job, need, extra: Amount::ZERO, first_asked: 0, is_essential: true };
        let soon_left = self.left(tenant) + self.releasable(Some(tenant));
        // A job that is in memory goes first, if it can.
        if self.waiting_for_quota_beside(job).iter().any(|it| it.1.fits_in(soon_left))
            || self.doubt(account, &want).is_some()
            || self.lack_of_workers(tenant, Asker::Submission(job), need.threads).is_some()
        {
            return false;
        }
        let left = self.left(tenant);
        if !need.fits_in(left) && need.fits_in(soon_left) {
            self.recall(tenant);
        }
        need.fits_in(left)
    }

    /// The jobs that stand still, and should give way so that the first possible of these `needs` is met.
    pub fn jobs_in_the_way(
        &self,
        tenant: TenantId,
        needs: &[(JobId, Amount)],
        now: Duration,
    ) -> Vec<(JobId, Amount)> {
        let waits = self.quota_waits.range(jobs_of(tenant));
        let peak = |job| self.table.job_usage(job)[Class::Peak];
        // A replay that waits for quota never gets as far as to give its peak back.
        let unreleased = |job| match self.quota_waits.get(&(tenant, job)) {
            Some(wait) if now >= wait.since + RELEASED_WITHIN => peak(job),
            _ => Amount::ZERO,
        };
        let soon_left = self.left(tenant) + self.releasable(Some(tenant));
        let mut left = waits.clone().fold(soon_left, |left, (key, _)| left - unreleased(key.1));
        if needs.iter().any(|it| it.1.fits_in(left)) {
            return Vec::new();
        }
        let still = waits
            .filter(|(key, it)| self.jobs[&key.1].may_give_way && now >= it.since + STILL_AFTER);
        let still = BTreeMap::from_iter(still.map(|(key, wait)| (key.1, wait.need)));
        let freed = |job| self.held_by(job) + unreleased(job);
        let most = still.keys().fold(left, |sum, &job| sum + freed(job));
        let own = |job| if still.contains_key(&job) { freed(job) } else { Amount::ZERO };
        let Some(&(first, need)) = needs.iter().find(|it| it.1.fits_in(most - own(it.0))) else {
            return Vec::new();
        };
        let mut others = Vec::from_iter(still.into_iter().filter(|it| it.0 != first));
        others.sort_by_cached_key(|it| Reverse(freed(it.0).bytes));
        others.retain(|it| {
            let is_needed = !need.fits_in(left);
            left += freed(it.0);
            is_needed
        });
        others
    }

    /// What the job's patient request waits for, if one does.
    pub fn awaited_quota(&self, job: JobId) -> Option<Amount> {
        Some(self.quota_waits.get(&(self.jobs.get(&job)?.tenant, job))?.need)
    }

    /// The job is about to lose threads, which have taken `unsynced_bytes` of their node's spare quota.
    pub fn keep_for(&mut self, job: JobId, unsynced_bytes: u64) {
        let Some(tenant) = self.jobs.get(&job).map(|it| it.tenant) else { return };
        let held = self.pinned(job) + Amount::bytes(unsynced_bytes);
        let kept =
            self.regaining.get(&(tenant, job)).map_or(Amount::ZERO, |it| it.kept_beside(held));
        self.regaining.insert((tenant, job), Loss { had: held + kept, regained: Amount::ZERO });
    }

    pub(super) fn note_regained(&mut self, session: SessionId) {
        for row in self.table.rows(session) {
            let Some(job) = row.job else { continue };
            if self.regaining.contains_key(&(row.tenant, job)) && self.jobs[&job].restoring == 0 {
                let held = self.pinned(job) + self.table.job_usage(job)[Class::Peak];
                let loss = self.regaining.entry((row.tenant, job));
                loss.and_modify(|it| it.regained = it.regained.at_least(held));
            }
        }
    }

    /// Ends that for each job that has made up for its loss.
    pub fn keep_only_for(&mut self, is_set_back: impl Fn(JobId) -> bool) {
        self.regaining.retain(|&(_, job), _| is_set_back(job));
    }

    /// What the tenant's jobs have lost and have yet to regain, apart from this one.
    pub fn kept(&self, tenant: TenantId, except: Option<JobId>) -> Amount {
        let jobs = self.regaining.range(jobs_of(tenant)).filter(|(it, _)| Some(it.1) != except);
        jobs.fold(Amount::ZERO, |sum, (&(_, job), loss)| sum + loss.kept_beside(self.pinned(job)))
    }

    /// Whether a request that does not fit the quota, or the allowance of workers, should wait for other jobs.
    pub(super) fn waits_for_quota(&mut self, want: &Want, now: Duration) -> bool {
        let quota = self.accounts[&want.tenant].quota;
        let patience =
            match self.jobs.get(&want.job).map_or(0, |it| it.patient_bytes.max(it.bound_bytes)) {
                u64::MAX => quota,
                bytes => Amount::bytes(bytes.min(quota.bytes)),
            };
        let lacks_threads = want.need.threads > self.left(want.tenant).threads
            || want.need.threads > 0 && self.is_past_allowed_workers(want.tenant);
        let alone = self.pinned(want.job) + want.need;
        if !want.is_essential
            || alone.bytes > patience.bytes
            || lacks_threads && alone.threads > patience.threads
        {
            return false;
        }
        let since = self.quota_waits.get(&(want.tenant, want.job)).map_or(now, |it| it.since);
        let wait = QuotaWait { need: want.need, since, asked: now, must_give_way: false };
        self.quota_waits.insert((want.tenant, want.job), wait);

        let stuck = self.deadlocked(want.tenant, now).into_iter();
        let largest =
            stuck.map(|job| ((self.jobs[&job].may_give_way, self.pinned(job).bytes), job)).max();
        if largest.is_none_or(|it| it.1 != want.job) {
            return true;
        }
        let must_give_way = self.jobs[&want.job].may_give_way;
        self.quota_waits.insert((want.tenant, want.job), QuotaWait { must_give_way, ..wait });
        must_give_way
    }

    /// The jobs that wait for one another. Whoever does not wait will end in time, and so will whoever then fits.
    fn deadlocked(&self, tenant: TenantId, now: Duration) -> Vec<JobId> {
        let (quota, allowed_workers) = (self.accounts[&tenant].quota, self.allowed_workers(tenant));
        let workers_of = |job| self.capacity.workers_for(self.jobs[&job].entries.born.threads);
        let waits = self.quota_waits.range(jobs_of(tenant));
        let waits = waits.filter(|(_, it)| now < it.asked + ASKED_WITHIN);
        let mut stuck = Vec::from_iter(waits.map(|(&(_, job), it)| (job, it.need)));
        loop {
            let held = stuck.iter().fold(Amount::ZERO, |sum, it| sum + self.pinned(it.0));
            let workers: u64 = stuck.iter().map(|it| workers_of(it.0)).sum();
            let fits = |(_, need): &mut (JobId, Amount)| {
                need.fits_in(quota - held) && (need.threads == 0 || workers <= allowed_workers)
            };
            if stuck.extract_if(.., fits).count() == 0 {
                return stuck.into_iter().map(|(job, _)| job).collect();
            }
        }
    }

    /// What the job would take with all its threads in memory, and all else released.
    pub(super) fn pinned(&self, job: JobId) -> Amount {
        let entries = self.jobs.get(&job).map_or(Amount::ZERO, |it| it.entries.held());
        entries + self.table.job_usage(job)[Class::Pinned]
    }
}

fn jobs_of(tenant: TenantId) -> std::ops::RangeInclusive<(TenantId, JobId)> {
    (tenant, JobId(0))..=(tenant, JobId(u64::MAX))
}
