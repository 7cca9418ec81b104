//! Each tenant's running total of what its jobs take of the disks and the catalog, so that no request walks the history.
//!
//! Invariant: whatever changes a job's [`Footprint`] calls [`State::recount_footprint`]. Every unit test checks that.

use super::State;
use std::collections::BTreeMap;
use tidewater_model::{JobId, TenantId};

/// What a job, an upload or a volume takes of the catalog, apart from a job's description.
pub(super) const RECORD_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) struct Footprint {
    /// Output, whether confirmed or being stored, and chunks.
    pub stored_bytes: u64,
    pub voided_bytes: u64,
    pub job_record_bytes: u64,
    pub volume_record_bytes: u64,
}

#[derive(Default)]
pub(super) struct Footprints {
    of_jobs: BTreeMap<JobId, (TenantId, Footprint)>,
    of_tenants: BTreeMap<TenantId, Footprint>,
}

impl Footprints {
    pub fn of(&self, tenant: TenantId) -> Footprint {
        self.of_tenants.get(&tenant).copied().unwrap_or_default()
    }

    fn change(&mut self, (tenant, by): (TenantId, Footprint), combine: fn(u64, u64) -> u64) {
        let sum = self.of_tenants.entry(tenant).or_default();
        *sum = Footprint {
            stored_bytes: combine(sum.stored_bytes, by.stored_bytes),
            voided_bytes: combine(sum.voided_bytes, by.voided_bytes),
            job_record_bytes: combine(sum.job_record_bytes, by.job_record_bytes),
            volume_record_bytes: combine(sum.volume_record_bytes, by.volume_record_bytes),
        };
    }
}

impl State {
    pub(super) fn recount_footprint(&mut self, id: JobId) {
        let (new, all) = (self.footprint_of(id), &mut self.footprints);
        if let Some(old) = all.of_jobs.remove(&id) {
            all.change(old, u64::wrapping_sub);
        }
        if let Some(new) = new {
            all.change(new, u64::wrapping_add);
            all.of_jobs.insert(id, new);
        }
    }

    pub(super) fn recount_volumes(&mut self) {
        self.volumes.take_resized_jobs().into_iter().for_each(|job| self.recount_footprint(job));
    }

    fn footprint_of(&self, id: JobId) -> Option<(TenantId, Footprint)> {
        let job = self.jobs.get(&id)?;
        let reserved = if job.history.end.is_none() { job.unconfirmed_bytes } else { 0 };
        // An array is charged for its tasks.
        let unless_task = |bytes| if job.submission.job.task.is_none() { bytes } else { 0 };
        let footprint = Footprint {
            stored_bytes: reserved + job.output_bytes() + self.volumes.bytes_of(id),
            voided_bytes: job.history.voided_bytes,
            job_record_bytes: unless_task(
                RECORD_BYTES + job.description_bytes + job.task_record_bytes(),
            ),
            volume_record_bytes: unless_task(RECORD_BYTES * self.volumes.count_of(id)),
        };
        Some((job.submission.job.tenant, footprint))
    }

    #[cfg(test)]
    pub(super) fn assert_footprints_are_current(&self) {
        let counted = &self.footprints.of_jobs;
        assert_eq!(counted.len(), self.jobs.len());
        counted.iter().for_each(|(&id, &it)| assert_eq!(Some(it), self.footprint_of(id)));
    }
}
