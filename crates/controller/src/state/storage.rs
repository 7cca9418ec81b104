//! What the controllers' disks should hold, and how much of it is each tenant's: its jobs' output
//! and files, and its uploads. Its files' chunks on the nodes' disks count too.
//!
//! Nothing that was confirmed is ever deleted to make room. An upload past a tenant's limit is refused, and so is a
//! [grant](super::storage_grants) to a thread. Files that a crash had delivered twice count once, for as
//! long as the disks then hold no more than twice the limit. No job is refused for the sake of [deleted files](super::garbage).

use super::State;
use crate::error::{Error, Result};
use crate::storage::RECORD_BYTES;
use crate::store::{Item, Segment};
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::units::Size;
use tidewater_model::{Behaviour, Digest, JobId, JobRef, TenantId};

/// The catalog is small, and every leader holds all of it in memory. So each tenant has this much of
/// it, whatever its limit on the disks.
const MOST_RECORD_BYTES: u64 = 128 << 20;
/// Once all tenants together have this much, each may still have a little. It is far below etcd's quota.
const CROWDED_RECORD_BYTES: u64 = 1 << 30;
const MOST_RECORD_BYTES_IF_CROWDED: u64 = 1 << 20;

impl State {
    /// The job's confirmed output, and whether the job has ended.
    pub fn output(&self, job: JobId) -> (Vec<Segment>, bool) {
        let history = self.jobs.get(&job).map(|job| &job.history);
        history.map_or((Vec::new(), true), |kept| (kept.output.clone(), kept.end.is_some()))
    }

    /// The part of a job's output in which a task's records lie, and whether the task has ended.
    /// For the whole job it is all.
    pub fn output_span(&self, target: JobRef) -> (Range<u64>, bool) {
        let Some(job) = self.jobs.get(&target.job) else { return (0..0, true) };
        let end = target.task.and_then(|index| job.tasks.as_ref()?.end_of(index));
        let start = self
            .runner(target)
            .map(|id| self.jobs[&id].history.start.map_or(0, |it| it.output_offset));
        match end {
            Some(end) => (end.output.0..end.output.1, true),
            None => {
                (start.unwrap_or(job.output_bytes())..job.output_bytes(), job.history.end.is_some())
            }
        }
    }

    /// Confirms a segment up to its length, unless the job has ended: its output is then final.
    pub fn extend_output(
        &mut self,
        id: JobId,
        segment: Segment,
        writers: &BTreeSet<JobId>,
    ) -> Result<()> {
        let job = self.jobs.get_mut(&id).filter(|job| job.history.end.is_none());
        let job = job.ok_or_else(|| Error::Refused(format!("job {id} has ended")))?;
        job.ring();
        job.unconfirmed_bytes = 0;
        writers.iter().for_each(|&writer| self.stopping.note_output(writer));
        self.change_history(id, |history| {
            history.output.pop_if(|last| last.id == segment.id);
            history.output.push(segment);
        });
        Ok(())
    }

    /// Returns whether all was well until now.
    pub fn set_output_trouble(&mut self, job: JobId, trouble: Option<String>) -> bool {
        let Some(job) = self.jobs.get_mut(&job) else { return false };
        std::mem::replace(&mut job.output_trouble, trouble).is_none()
    }

    /// All that every controller's store should hold. First comes what running jobs need, and last
    /// the uploads that none uses, which their owners can most easily replace.
    pub fn stored_items(&self) -> Vec<Item> {
        let in_use = BTreeSet::from_iter(self.blobs_in_use().map(|(digest, _)| digest));
        let unused = &BTreeSet::from_iter(self.storage.kept_uploads()) - &in_use;
        let output = self.jobs.values().flat_map(|job| &job.history.output);
        let (in_use, unused) =
            (in_use.into_iter().map(Item::Blob), unused.into_iter().map(Item::Blob));
        in_use.chain(output.copied().map(Item::Output)).chain(unused).collect()
    }

    pub(super) fn stored_blobs(&self) -> BTreeSet<Digest> {
        self.blobs_in_use().map(|(digest, _)| digest).chain(self.storage.kept_uploads()).collect()
    }

    /// The programs and inputs of running jobs, each with the job's tenant.
    pub(super) fn blobs_in_use(&self) -> impl Iterator<Item = (Digest, TenantId)> {
        let running = self
            .jobs
            .values()
            .filter(|job| job.history.end.is_none() && job.submission.job.task.is_none());
        running
            .map(|job| &job.submission.job)
            .flat_map(|job| self.uploads_of(job.id).map(|digest| (digest, job.tenant)))
    }

    /// The job must be on record.
    pub(super) fn uploads_of(&self, job: JobId) -> impl Iterator<Item = Digest> {
        let spec = &self.jobs[&job].submission.job.spec;
        spec.inputs
            .iter()
            .map(|input| input.digest)
            .chain(self.late_files.digests(job))
            .chain([spec.program])
    }

    pub fn is_of_first_release(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|it| it.submission.job.behaviour == Behaviour::V1)
    }

    pub fn is_wide(&self, job: JobId) -> bool {
        self.jobs.get(&job).is_some_and(|it| it.submission.job.spec.is_wide())
    }

    pub fn note_voided_output(&mut self, job: JobId, bytes: u64) {
        if self.jobs.get(&job).is_some_and(|it| it.history.voided_bytes < bytes) {
            self.change_history(job, |history| history.voided_bytes = bytes);
        }
    }

    /// A running job's program and inputs are among its tenant's uploads.
    pub(super) fn storage_bytes(&self, tenant: TenantId) -> u64 {
        self.storage.stored_bytes(
            tenant,
            self.storage_limit(tenant),
            self.undelivered_bytes(tenant),
        )
    }

    pub(super) fn storage_limit(&self, tenant: TenantId) -> Option<u64> {
        self.tenants.get(&tenant)?.max_storage_bytes
    }

    /// What is neither stored nor granted.
    pub(super) fn free_storage_bytes(&self, tenant: TenantId) -> u64 {
        self.storage_limit(tenant)
            .map_or(u64::MAX, |it| it.saturating_sub(self.taken_bytes(tenant)))
    }

    fn taken_bytes(&self, tenant: TenantId) -> u64 {
        self.storage_bytes(tenant).saturating_add(self.storage.granted_bytes(tenant))
    }

    /// What a job that begins now is told that its tenant has left.
    pub(super) fn storage_for_job(&self, tenant: TenantId) -> Option<u64> {
        self.storage_limit(tenant).map(|it| it.saturating_sub(self.storage_bytes(tenant)))
    }

    pub(super) fn check_storage(&self, tenant: TenantId, more_bytes: u64) -> Result<()> {
        let Some(limit) = self.storage_limit(tenant).filter(|_| more_bytes > 0) else {
            return Ok(());
        };
        let used = self.taken_bytes(tenant);
        if more_bytes <= limit.saturating_sub(used) {
            return Ok(());
        }
        let name = self.tenant_name(tenant);
        Err(Error::Refused(format!(
            "tenant {name} stores {} of output, files and uploads, and {} more would pass its limit of \
             {}; delete ended jobs with `tidewater rm`, or \
             raise it with `tidewater tenant set {name} --max-storage`",
            Size(used),
            Size(more_bytes),
            Size(limit)
        )))
    }

    /// Checks that the tenant has room in the catalog for more jobs or uploads.
    pub fn check_records(
        &self,
        tenant: TenantId,
        count: u64,
        description_bytes: u64,
    ) -> Result<()> {
        if count == 0 {
            return Ok(());
        }
        let limit = record_limit(self.tenants.keys().map(|&it| self.record_bytes(it)).sum());
        let used = self.record_bytes(tenant);
        if used + count * RECORD_BYTES + description_bytes <= limit {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "tenant {}'s jobs and uploads fill its {} of the catalog; pass long arguments in a file \
             with --input, do more work in each job, or delete ended jobs with `tidewater rm`",
            self.tenant_name(tenant),
            Size(limit)
        )))
    }

    fn record_bytes(&self, tenant: TenantId) -> u64 {
        self.storage.record_bytes(tenant) + self.stores.record_bytes(tenant)
    }

    /// A running job's write is judged by volumes alone, so that nothing that is submitted can fail it.
    pub(super) fn check_volume_records(&self, tenant: TenantId) -> Result<()> {
        let used_by = |tenant| self.storage.footprint(tenant).volume_record_bytes;
        let limit = record_limit(self.tenants.keys().copied().map(used_by).sum());
        if used_by(tenant) < limit {
            return Ok(());
        }
        Err(Error::Refused(format!(
            "tenant {}'s large files fill its {} of the catalog; delete ended jobs with `tidewater rm`",
            self.tenant_name(tenant),
            Size(limit)
        )))
    }
}

/// How much of the catalog one tenant may have, while all together have `total_bytes`.
fn record_limit(total_bytes: u64) -> u64 {
    if total_bytes < CROWDED_RECORD_BYTES {
        MOST_RECORD_BYTES
    } else {
        MOST_RECORD_BYTES_IF_CROWDED
    }
}

#[test]
fn a_thousand_tenants_that_each_take_all_they_may_stay_within_two_gib_of_the_catalog() {
    let total = (0..1000).fold(0, |total, _| total + record_limit(total));
    assert!(total <= 2 << 30 && record_limit(total) > 0, "{total}");
}
