//! The one account of each tenant's storage: what its jobs have stored, and what its threads have been granted.
//!
//! A thread's chunks, printing and delivery are paid from its grant, so storing them takes nothing from anybody else.
//! It keeps running totals, so that no request walks the history.

use super::Storage;
use std::collections::BTreeMap;
use tidewater_model::{Epoch, JobId, TenantId, ThreadKey};
use tidewater_protocol::directory::StorageGrant;

/// What a job, an upload or a volume takes of the catalog, apart from a job's description.
pub const RECORD_BYTES: u64 = 512;
/// All of a tenant's threads that ask at once get no more than this part of its free storage to grow in.
const AHEAD_DIVISOR: u64 = 16;

#[derive(Default)]
pub(super) struct Account {
    jobs: BTreeMap<JobId, (TenantId, Footprint)>,
    footprints: BTreeMap<TenantId, Footprint>,
    threads: BTreeMap<ThreadKey, Share>,
    /// How many threads have a part of a grant left, and the sum of those parts.
    unspent: BTreeMap<TenantId, (u64, u128)>,
}

/// What a job, or all of a tenant's, takes of the disks and the catalog.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Footprint {
    /// Output, whether confirmed or being stored, and chunks.
    pub stored_bytes: u64,
    pub voided_bytes: u64,
    pub job_record_bytes: u64,
    pub volume_record_bytes: u64,
}

/// What one thread adds to its job's output.
#[derive(Clone, Copy, Debug, Default)]
pub struct Output {
    pub printed_bytes: u64,
    pub delivered_bytes: u64,
}

/// A thread's grant, and what has been paid from it. A new leader knows only of the chunks, and so keeps a little more.
#[derive(Clone, Copy)]
struct Share {
    tenant: TenantId,
    epoch: Epoch,
    grant: StorageGrant,
    chunk_bytes: u64,
    /// Since the grant was made.
    printed_bytes: u64,
    /// By this copy of the thread: its files, and what it printed after there was no room.
    forced_bytes: u64,
}

impl Output {
    pub fn bytes(self) -> u64 {
        self.printed_bytes + self.delivered_bytes
    }
}

impl Share {
    fn unspent_bytes(&self) -> u64 {
        self.grant.bytes.saturating_sub(self.chunk_bytes + self.printed_bytes + self.forced_bytes)
    }
}

impl Storage {
    pub fn footprint(&self, tenant: TenantId) -> Footprint {
        self.account.footprints.get(&tenant).copied().unwrap_or_default()
    }

    pub fn set_footprint(&mut self, job: JobId, new: Option<(TenantId, Footprint)>) {
        if let Some(old) = self.account.jobs.remove(&job) {
            self.change_footprint(old, u64::wrapping_sub);
        }
        if let Some(new) = new {
            self.change_footprint(new, u64::wrapping_add);
            self.account.jobs.insert(job, new);
        }
    }

    fn change_footprint(
        &mut self,
        (tenant, by): (TenantId, Footprint),
        combine: fn(u64, u64) -> u64,
    ) {
        let sum = self.account.footprints.entry(tenant).or_default();
        *sum = Footprint {
            stored_bytes: combine(sum.stored_bytes, by.stored_bytes),
            voided_bytes: combine(sum.voided_bytes, by.voided_bytes),
            job_record_bytes: combine(sum.job_record_bytes, by.job_record_bytes),
            volume_record_bytes: combine(sum.volume_record_bytes, by.volume_record_bytes),
        };
    }

    #[cfg(test)]
    pub fn job_footprints(&self) -> &BTreeMap<JobId, (TenantId, Footprint)> {
        &self.account.jobs
    }

    /// What the tenant's threads have been granted, and have yet to store.
    pub fn granted_bytes(&self, tenant: TenantId) -> u64 {
        self.account
            .unspent
            .get(&tenant)
            .map_or(0, |(_, bytes)| (*bytes).try_into().unwrap_or(u64::MAX))
    }

    /// How much of `bytes` the thread's grant does not cover.
    pub fn uncovered_bytes(&self, key: ThreadKey, bytes: u64) -> u64 {
        bytes.saturating_sub(self.account.threads.get(&key).map_or(0, Share::unspent_bytes))
    }

    /// The largest grant that would take no more of its tenant's storage than the thread has now.
    pub fn held_bytes(&self, key: ThreadKey) -> u64 {
        self.account.threads.get(&key).map_or(0, |it| it.chunk_bytes + it.unspent_bytes())
    }

    /// How much one of a job's `threads` may be granted beyond its need, if that leaves `free_bytes`.
    pub fn most_ahead_bytes(&self, tenant: TenantId, threads: u64, free_bytes: u64) -> u64 {
        let holders = self.account.unspent.get(&tenant).map_or(0, |(count, _)| *count);
        free_bytes / AHEAD_DIVISOR / threads.max(holders).max(1)
    }

    /// Whether the thread would have stored more than `slack_bytes` beyond all that it can have been allowed.
    pub fn is_overdrawn(&self, key: ThreadKey, more_bytes: u64, slack_bytes: u64) -> bool {
        let share = self.account.threads.get(&key);
        let (forced, peak) = share.map_or((0, 0), |it| (it.forced_bytes, it.grant.peak_bytes));
        forced + more_bytes > peak.saturating_mul(2).saturating_add(slack_bytes)
    }

    pub fn has_share(&self, key: ThreadKey) -> bool {
        self.account.threads.contains_key(&key)
    }

    pub fn set_grant(
        &mut self,
        key: ThreadKey,
        tenant: TenantId,
        epoch: Epoch,
        grant: StorageGrant,
    ) {
        let (none, chunk_bytes, printed_bytes, forced_bytes) = Default::default();
        let new = Share { tenant, epoch, grant: none, chunk_bytes, printed_bytes, forced_bytes };
        self.account.threads.entry(key).or_insert(new);
        self.change_share(key, |share| {
            // Another copy delivers anew.
            if share.epoch != epoch {
                share.forced_bytes = 0;
            }
            (share.epoch, share.grant) = (epoch, grant);
        });
    }

    /// Its grant has just been made, and so is for what it prints from now on.
    pub fn renew_grant(&mut self, key: ThreadKey) {
        self.change_share(key, |share| share.printed_bytes = 0);
    }

    pub fn set_chunk_bytes(&mut self, key: ThreadKey, bytes: u64) {
        self.change_share(key, |share| share.chunk_bytes = bytes);
    }

    pub fn spend(&mut self, key: ThreadKey, output: Output) {
        self.change_share(key, |share| {
            share.printed_bytes += output.printed_bytes;
            share.forced_bytes += output.delivered_bytes;
        });
    }

    pub fn remove_thread(&mut self, key: ThreadKey) {
        self.change_share(key, |share| share.grant.bytes = 0);
        self.account.threads.remove(&key);
    }

    fn change_share(&mut self, key: ThreadKey, change: impl FnOnce(&mut Share)) {
        let Some(share) = self.account.threads.get_mut(&key) else { return };
        let before = share.unspent_bytes();
        change(share);
        let (after, (count, sum)) =
            (share.unspent_bytes(), self.account.unspent.entry(share.tenant).or_default());
        *count = *count + u64::from(after > 0) - u64::from(before > 0);
        *sum = *sum + u128::from(after) - u128::from(before);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::ThreadId;

    const TENANT: TenantId = TenantId(1);
    const KEY: ThreadKey = ThreadKey { job: JobId(1), thread: ThreadId(0) };

    fn granted(bytes: u64) -> Storage {
        let mut account = Storage::default();
        account.set_grant(KEY, TENANT, Epoch(1), StorageGrant { bytes, peak_bytes: bytes });
        account
    }

    #[test]
    fn what_a_thread_stores_is_paid_from_its_grant_and_released_chunks_return_to_it() {
        let mut account = granted(100);
        account.set_chunk_bytes(KEY, 60);
        account.spend(KEY, Output { printed_bytes: 10, delivered_bytes: 0 });
        assert_eq!((account.granted_bytes(TENANT), account.uncovered_bytes(KEY, 45)), (30, 15));
        account.set_chunk_bytes(KEY, 20);
        assert_eq!((account.granted_bytes(TENANT), account.held_bytes(KEY)), (70, 90));
        account.remove_thread(KEY);
        assert_eq!(account.granted_bytes(TENANT), 0);
    }

    #[test]
    fn a_copy_that_is_restored_to_before_a_deletion_may_deliver_what_it_had_then() {
        let mut account = granted(100);
        account.spend(KEY, Output { printed_bytes: 0, delivered_bytes: 150 });
        assert!(account.is_overdrawn(KEY, 100, 0));
        account.set_grant(KEY, TENANT, Epoch(2), StorageGrant { bytes: 0, peak_bytes: 100 });
        assert!(!account.is_overdrawn(KEY, 100, 0));
    }
}
