//! How a tenant's jobs share its quota: who waits for whom, and what a job keeps through a fault.
//!
//! A *patient* request is not refused for quota that the tenant's other jobs hold. It waits until they free it.
//!
//! Invariants:
//! - A job that would itself pass the quota never waits so.
//! - Jobs do not wait for one another. Of those that would, the one that holds most is refused, so that few are.
//! - What a job held when it lost threads goes to no other job while it is making up for that.

use super::Ledger;
use super::requests::ASKED_WITHIN;
use crate::reservation::Class;
use crate::wire::control::Want;
use std::time::Duration;
use tidewater_model::{Amount, JobId, TenantId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct QuotaWait {
    bytes: u64,
    pub asked: Duration,
}

impl Ledger {
    /// What a job holds that no recall or checkpoint would release.
    pub fn held_by(&self, job: JobId) -> Amount {
        self.pinned(job) + self.table.job_usage(job)[Class::MailRoom]
    }

    /// The job's requests are patient for as long as they take it to no more than so much.
    pub fn set_patience(&mut self, job: JobId, bytes: u64) {
        self.jobs.entry(job).and_modify(|job| job.patient_bytes = bytes);
    }

    /// What the job's patient request waits for, if one does.
    pub fn awaited_quota_bytes(&self, job: JobId) -> Option<u64> {
        Some(self.quota_waits.get(&(self.jobs.get(&job)?.tenant, job))?.bytes)
    }

    /// The job is about to lose threads, which have taken `unsynced_bytes` of their node's spare quota.
    pub fn keep_for(&mut self, job: JobId, unsynced_bytes: u64) {
        let Some(tenant) = self.jobs.get(&job).map(|it| it.tenant) else { return };
        let held = self.pinned(job) + Amount::bytes(unsynced_bytes);
        let had = self.regaining.entry((tenant, job)).or_default();
        *had += held - *had;
    }

    /// Ends that for each job that has made up for its loss.
    pub fn keep_only_for(&mut self, is_set_back: impl Fn(JobId) -> bool) {
        self.regaining.retain(|&(_, job), _| is_set_back(job));
    }

    /// What the tenant's jobs have lost and have yet to regain, apart from this one.
    pub fn kept(&self, tenant: TenantId, except: Option<JobId>) -> Amount {
        let jobs = self.regaining.range(jobs_of(tenant)).filter(|(it, _)| Some(it.1) != except);
        jobs.fold(Amount::ZERO, |sum, (&(_, job), &had)| sum + (had - self.pinned(job)))
    }

    /// Whether a request that does not fit the quota should wait for other jobs.
    pub(super) fn waits_for_quota(&mut self, want: &Want, now: Duration) -> bool {
        let (quota, left) = (self.accounts[&want.tenant].quota, self.left(want.tenant));
        let patient_bytes = self.jobs.get(&want.job).map_or(0, |it| it.patient_bytes);
        let alone_bytes = (self.pinned(want.job) + want.need).bytes;
        if !want.is_essential
            || want.need.threads > left.threads
            || alone_bytes > quota.bytes.min(patient_bytes)
        {
            return false;
        }
        let wait = QuotaWait { bytes: want.need.bytes, asked: now };
        self.quota_waits.insert((want.tenant, want.job), wait);

        // Whoever does not wait will end in time, and so will whoever then fits.
        let waits = self.quota_waits.range(jobs_of(want.tenant));
        let waits = waits.filter(|(_, it)| now < it.asked + ASKED_WITHIN);
        let mut stuck =
            Vec::from_iter(waits.map(|(&(_, job), it)| (it.bytes, self.pinned(job).bytes, job)));
        stuck.sort_by(|a, b| b.cmp(a));
        let mut held_bytes: u64 = stuck.iter().map(|it| it.1).sum();
        while let Some((_, bytes, _)) = stuck.pop_if(|it| held_bytes + it.0 <= quota.bytes) {
            held_bytes -= bytes;
        }
        stuck.iter().map(|&(_, bytes, job)| (bytes, job)).max().is_none_or(|it| it.1 != want.job)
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
