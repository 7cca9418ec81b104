//! What the controllers' disks should hold, and how much of it is each tenant's: its jobs' output
//! and files, and its uploads.
//!
//! Nothing that was confirmed is ever deleted to make room. An upload past a tenant's limit is
//! refused, and a job that writes past it fails.

use super::{Scope, State};
use crate::error::{Error, Result};
use crate::store::{Item, Segment};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::units::Size;
use tidewater_model::{Digest, JobId, TenantId};
use tidewater_protocol::directory::Outcome;

/// An upload that no job uses has been deleted by then. A new leader forgets whose they were.
const UPLOAD_COUNTS_FOR: Duration = Duration::from_secs(3600);
/// What even an empty file costs.
const LEAST_UPLOAD_BYTES: u64 = 4096;

/// For each tenant with a limit, the size of each upload and until when it counts.
pub(super) type Uploads = BTreeMap<TenantId, BTreeMap<Digest, (u64, Duration)>>;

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

    /// All that every controller's store should hold, what running jobs need first.
    pub fn stored_items(&self) -> Vec<Item> {
        let running = self.jobs.values().filter(|job| job.history.end.is_none());
        let blobs = running
            .map(|job| &job.submission.job.spec)
            .flat_map(|spec| spec.inputs.iter().map(|input| input.digest).chain([spec.program]));
        let output = self.jobs.values().flat_map(|job| &job.history.output);
        let blobs = BTreeSet::from_iter(blobs).into_iter().map(Item::Blob);
        blobs.chain(output.copied().map(Item::Output)).collect()
    }

    /// Counts a file that the caller is about to upload, or to keep from being deleted.
    pub fn count_upload(&mut self, scope: Scope, digest: Digest, bytes: Option<u64>) -> Result<()> {
        let Scope::Tenant(tenant) = scope else { return Ok(()) };
        if self.storage_limit(tenant).is_none() {
            return Ok(());
        }
        let unsized_upload = || Error::Invalid("an upload needs a Content-Length".into());
        let bytes = bytes.ok_or_else(unsized_upload)?.max(LEAST_UPLOAD_BYTES);
        let uploads = self.uploads.entry(tenant).or_default();
        uploads.retain(|_, (_, until)| *until > self.now);
        let counted = uploads.get(&digest).map_or(0, |(bytes, _)| *bytes);
        if let Some(why) = self.storage_shortfall(tenant, bytes.saturating_sub(counted)) {
            return Err(Error::Refused(why));
        }
        let upload = (bytes.max(counted), self.now + UPLOAD_COUNTS_FOR);
        self.uploads.entry(tenant).or_default().insert(digest, upload);
        Ok(())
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
        let uploads = self.uploads.get(&tenant).into_iter().flatten();
        let recent = uploads.filter(|(_, (_, until))| *until > self.now);
        let mut files = BTreeMap::from_iter(recent.map(|(digest, (bytes, _))| (*digest, *bytes)));
        let mut output_bytes = 0;
        for job in self.jobs.values().filter(|job| job.submission.job.tenant == tenant) {
            output_bytes += job.history.output.iter().map(|segment| segment.len).sum::<u64>();
            if job.history.end.is_none() {
                files.extend(job.submission.job.spec.inputs.iter().map(|it| (it.digest, it.bytes)));
            }
        }
        files.into_values().fold(output_bytes, u64::saturating_add)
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
