//! What the controllers' disks should hold, and how much of it is each tenant's: its jobs' output
//! and files, and its uploads.
//!
//! Nothing that was confirmed is ever deleted to make room. An upload past a tenant's limit is
//! refused, and a job that writes past it fails.

use super::{Scope, State};
use crate::error::{Error, Result};
use crate::store::{Item, Segment};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::units::Size;
use tidewater_model::{Digest, JobId, TenantId};
use tidewater_protocol::directory::Outcome;

/// What even an empty file costs.
const LEAST_UPLOAD_BYTES: u64 = 4096;

impl State {
    /// The job's confirmed output, and whether the job has ended.
    pub fn output(&self, job: JobId) -> (Vec<Segment>, bool) {
        let history = self.jobs.get(&job).map(|job| &job.history);
        history.map_or((Vec::new(), true), |kept| (kept.output.clone(), kept.end.is_some()))
    }

    /// Confirms a segment up to its length, unless the job has ended: its output is then final.
    pub fn extend_output(&mut self, id: JobId, segment: Segment) -> Result<()> {
        let job = self.jobs.get_mut(&id).filter(|job| job.history.end.is_none());
        let job = job.ok_or_else(|| Error::Refused(format!("job {id} has ended")))?;
        job.ring();
        self.stopping.entry(id).and_modify(|stored_at| *stored_at = self.now);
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
        let unused = &BTreeSet::from_iter(self.uploads.digests()) - &in_use;
        let output = self.jobs.values().flat_map(|job| &job.history.output);
        let (in_use, unused) =
            (in_use.into_iter().map(Item::Blob), unused.into_iter().map(Item::Blob));
        in_use.chain(output.copied().map(Item::Output)).chain(unused).collect()
    }

    pub(super) fn stored_blobs(&self) -> BTreeSet<Digest> {
        self.blobs_in_use().map(|(digest, _)| digest).chain(self.uploads.digests()).collect()
    }

    /// The programs and inputs of running jobs, each with the job's tenant.
    pub(super) fn blobs_in_use(&self) -> impl Iterator<Item = (Digest, TenantId)> {
        let running = self.jobs.values().filter(|job| job.history.end.is_none());
        running.map(|job| &job.submission.job).flat_map(|job| {
            let inputs = job.spec.inputs.iter().map(|input| input.digest);
            inputs.chain([job.spec.program]).map(|digest| (digest, job.tenant))
        })
    }

    /// Checks that the caller has room for a file that it is about to upload, or to keep.
    pub fn check_upload(&self, scope: Scope, digest: Digest, bytes: Option<u64>) -> Result<()> {
        let Some(tenant) = scope.tenant().filter(|&it| self.storage_limit(it).is_some()) else {
            return Ok(());
        };
        let unsized_upload = || Error::Invalid("an upload needs a Content-Length".into());
        let bytes = bytes.ok_or_else(unsized_upload)?.max(LEAST_UPLOAD_BYTES);
        let counted = self.uploads.get(Some(tenant), digest).map_or(0, |upload| upload.bytes);
        let shortfall = self.storage_shortfall(tenant, bytes.saturating_sub(counted));
        shortfall.map_or(Ok(()), |why| Err(Error::Refused(why)))
    }

    /// Fails the job unless its tenant has room for `bytes` more of output.
    pub fn make_room_for_output(&mut self, job: JobId, bytes: u64) -> Result<()> {
        let tenant = self.jobs.get(&job).map(|job| job.submission.job.tenant);
        let Some(why) = tenant.and_then(|it| self.storage_shortfall(it, bytes)) else {
            return Ok(());
        };
        self.directory.end_job(job, Outcome::Broken(why.clone()));
        self.absorb_directory();
        Err(Error::Refused(why))
    }

    pub(super) fn storage_bytes(&self, tenant: TenantId) -> u64 {
        let mut files = BTreeMap::from_iter(self.uploads.of(tenant));
        let mut output_bytes = 0;
        for job in self.jobs.values().filter(|job| job.submission.job.tenant == tenant) {
            output_bytes += job.history.output.iter().map(|segment| segment.len).sum::<u64>();
            if job.history.end.is_none() {
                files.extend(job.submission.job.spec.inputs.iter().map(|it| (it.digest, it.bytes)));
            }
        }
        files
            .into_values()
            .map(|bytes| bytes.max(LEAST_UPLOAD_BYTES))
            .fold(output_bytes, u64::saturating_add)
    }

    fn storage_limit(&self, tenant: TenantId) -> Option<u64> {
        self.tenants.get(&tenant)?.max_storage_bytes
    }

    fn storage_shortfall(&self, tenant: TenantId, more_bytes: u64) -> Option<String> {
        let (limit, used) = (self.storage_limit(tenant)?, self.storage_bytes(tenant));
        (more_bytes > limit.saturating_sub(used)).then(|| {
            let name = self.tenant_name(tenant);
            format!(
                "tenant {name} stores {} of output and uploads, and {} more would pass its limit \
                 of {}; raise it with `tidewater tenant set {name} --max-storage`",
                Size(used),
                Size(more_bytes),
                Size(limit)
            )
        })
    }
}
