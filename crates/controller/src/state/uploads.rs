//! Checks uploads against their tenants' limits, and tells [`Storage`](crate::storage::Storage) which jobs use them.

use super::{Scope, State};
use crate::error::{Error, Result};
use crate::storage::{Reservation, Sending, charged_bytes};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::{Digest, JobId, TenantId};

impl State {
    pub fn may_name(&self, scope: Scope, digest: Digest) -> bool {
        self.storage.may_name(scope.tenant(), digest)
    }

    pub fn claim_upload(&mut self, scope: Scope, digest: Digest) -> bool {
        self.storage.claim_upload(scope.tenant(), digest)
    }

    pub fn leave_unconfirmed(
        &mut self,
        scope: Scope,
        digest: Digest,
        room: Option<Arc<Reservation>>,
    ) {
        self.storage.leave_unconfirmed(scope.tenant(), digest, room);
    }

    pub fn begin_sending(&mut self, scope: Scope) -> Sending {
        self.storage.begin_sending(scope.tenant())
    }

    pub fn end_preparation(&mut self, owner: Option<TenantId>, files: &[Digest]) {
        self.storage.end_preparation(owner, files);
    }

    pub fn keep_upload(&mut self, owner: Option<TenantId>, digest: Digest, bytes: u64) {
        self.storage.keep_upload(owner, digest, bytes, &mut self.writes);
    }

    pub fn freed_uploads(&mut self) -> Vec<Digest> {
        self.storage.freed_uploads(self.now)
    }

    /// Sets aside the caller's room for a file that it is about to send.
    pub fn reserve_upload(
        &mut self,
        scope: Scope,
        digest: Digest,
        declared_bytes: Option<u64>,
    ) -> Result<Arc<Reservation>> {
        self.storage.cancel_deletion(digest);
        let bytes = declared_bytes.unwrap_or(0);
        if let Some(tenant) = scope.tenant() {
            if declared_bytes.is_none() && self.storage_limit(tenant).is_some() {
                return Err(Error::Invalid("an upload needs a Content-Length".into()));
            }
            if let Some(shared) = self.storage.reservation(tenant, digest, bytes) {
                return Ok(shared);
            }
            self.check_storage(tenant, charged_bytes(bytes))?;
            self.check_records(tenant, 1, 0)?;
        }
        Ok(self.storage.reserve(scope.tenant(), digest, bytes))
    }

    /// Checks that the caller has room to keep these files, which have these sizes.
    pub fn check_uploads(&self, scope: Scope, files: &[(Digest, u64)]) -> Result<()> {
        let Some(tenant) = scope.tenant() else { return Ok(()) };
        let (bytes, records) = self.storage.cost_of_keeping(tenant, files);
        self.check_storage(tenant, bytes)?;
        self.check_records(tenant, records, 0)
    }

    /// The job is ending, and its record will no longer name its uploads.
    pub(super) fn note_uploads_used(&mut self, job: JobId) {
        if self.jobs[&job].submission.job.task.is_none() {
            let (tenant, files) = (self.tenant_of(job), self.uploads_of(job).collect());
            self.storage.note_uploads_used(tenant, job, files, &mut self.writes);
        }
    }

    /// The job has ended, and is about to be removed.
    pub(super) fn free_uploads_of(&mut self, job: JobId) {
        let tenant = self.tenant_of(job);
        let mut unused = self.storage.uploads_last_used_by(tenant, job);
        if unused.is_empty() {
            return;
        }
        self.blobs_in_use().filter(|it| it.1 == tenant).for_each(|(it, _)| _ = unused.remove(&it));
        self.storage.free_uploads(self.now, tenant, unused, &mut self.writes);
    }

    pub(super) fn age_uploads(&mut self) {
        if self.storage.are_uploads_due_to_age(self.uptime) {
            let in_use = BTreeSet::from_iter(self.blobs_in_use());
            self.storage.age_uploads(self.uptime, &in_use, &mut self.writes);
        }
    }
}
