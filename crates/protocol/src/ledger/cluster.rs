//! The cluster's memory as one pool: what is taken, what is free, and what is kept for whom.

use super::{Ledger, grantable_bytes};
use crate::reservation::{Class, Reservation, Usage};
use crate::wire::control::Want;
use std::collections::BTreeMap;
use tidewater_model::{Amount, JobId, SessionId, TenantId};

impl Ledger {
    /// What can be granted on the nodes that are usable now.
    pub fn pool_bytes(&self) -> u64 {
        grantable_bytes(self.capacity.usable_bytes)
    }

    /// It is more than the pool if nodes have gone.
    pub fn taken_bytes(&self) -> u64 {
        self.entry_bytes + self.kept_free_bytes + self.table.usage(None).leased().bytes
    }

    /// The reservations of one tenant, or of all.
    pub fn usage(&self, tenant: Option<TenantId>) -> Usage {
        self.table.usage(tenant)
    }

    pub fn reservations(&self, session: SessionId) -> &[Reservation] {
        self.table.rows(session)
    }

    /// What the tenant's threads and mail take in nodes' memory.
    pub fn resident_bytes(&self, tenant: TenantId) -> u64 {
        let usage = self.table.usage(Some(tenant));
        let entry_bytes = self.accounts.get(&tenant).map_or(0, |it| it.entries.resident_bytes());
        entry_bytes + usage[Class::Pinned].bytes + usage[Class::MailRoom].bytes
    }

    /// Keeps so much of what is free, or will be, for each of these jobs. It replaces the last such list.
    pub fn set_earmarks(&mut self, earmarks: BTreeMap<JobId, u64>) {
        (self.earmarked_bytes, self.earmarks) = (earmarks.values().sum(), earmarks);
    }

    pub(super) fn use_earmark(&mut self, job: JobId, bytes: u64) {
        if let Some(earmark) = self.earmarks.get_mut(&job) {
            let used_bytes = bytes.min(*earmark);
            *earmark -= used_bytes;
            self.earmarked_bytes -= used_bytes;
        }
    }

    /// What would be reclaimed for a new job, of one tenant's or of all.
    pub fn releasable(&self, tenant: Option<TenantId>) -> Amount {
        let usage = self.table.usage(tenant);
        usage[Class::Spare] + usage[Class::InTransit] + usage[Class::Peak]
    }

    /// What is free once that has been reclaimed.
    pub fn soon_free_bytes(&self) -> u64 {
        (self.pool_bytes() + self.releasable(None).bytes).saturating_sub(self.taken_bytes())
    }

    /// The part of that which is not kept for other jobs.
    pub fn soon_free_bytes_for(&self, job: JobId) -> u64 {
        self.part_for(job, self.soon_free_bytes())
    }

    pub(super) fn free_bytes_for(&self, want: &Want) -> u64 {
        self.part_for(want.job, self.pool_bytes().saturating_sub(self.taken_bytes()))
    }

    fn part_for(&self, job: JobId, free_bytes: u64) -> u64 {
        let own_bytes = self.earmarks.get(&job).copied().unwrap_or(0);
        let unclaimed_bytes = free_bytes.saturating_sub(self.earmarked_bytes);
        (own_bytes + unclaimed_bytes).min(free_bytes)
    }
}
