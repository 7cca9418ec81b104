//! What the controllers' disks keep for tenants, what each tenant is charged, and what is to be deleted.
//!
//! It knows jobs only by their ids, and reads no clock. Where a rule needs a fact about jobs, tenants or
//! volumes, the caller passes it in. Whatever must outlive the leader is added to the caller's `Writes`.

mod account;
mod garbage;
mod losses;
#[cfg(test)]
mod tests;
mod tombstones;
mod uploads;

pub use account::{Footprint, Output, RECORD_BYTES};
pub use uploads::{Reservation, Sending, charged_bytes};

use crate::store::Item;
use std::collections::BTreeMap;
use tidewater_model::TenantId;

#[derive(Default)]
pub struct Storage {
    account: account::Account,
    uploads: uploads::Uploads,
    garbage: garbage::Garbage,
    /// By the id of a removed segment of output.
    tombstones: BTreeMap<u64, tombstones::Tombstone>,
    /// What no controller held when all of them last answered, and how much of each is left.
    lost: BTreeMap<Item, u64>,
}

impl Storage {
    /// What the tenant's jobs and uploads take of the disks. Files that a crash had delivered twice, and
    /// `garbage_bytes` of deleted ones, are excused up to as much again as its limit.
    pub fn stored_bytes(&self, tenant: TenantId, limit: Option<u64>, garbage_bytes: u64) -> u64 {
        let Footprint { stored_bytes, voided_bytes, .. } = self.footprint(tenant);
        let excused = (voided_bytes + garbage_bytes).min(limit.unwrap_or(u64::MAX));
        stored_bytes.saturating_add(self.uploads.bytes_of(tenant)).saturating_sub(excused)
    }

    /// What the tenant's jobs, volumes and uploads take of the catalog.
    pub fn record_bytes(&self, tenant: TenantId) -> u64 {
        let Footprint { job_record_bytes, volume_record_bytes, .. } = self.footprint(tenant);
        job_record_bytes + volume_record_bytes + RECORD_BYTES * self.uploads.count_of(tenant)
    }
}
