//! Bounds what nodes keep of a tenant's threads that have exited.
//!
//! Such a thread keeps its entry and `exited_bytes` of its node, its *remains*, until its receivers have saved
//! its mail. How long that takes is not the program's choice, so it must not decide whether an allocation
//! fits. Remains therefore have an allowance beside the quota, of as much memory again.
//!
//! Invariant: a tenant that is past that allowance is granted no thread, and its nodes give back those that
//! they had leased ahead. A spawn then waits, as a send does.

use super::{Account, Ledger};
use tidewater_model::{JobId, TenantId};

impl Ledger {
    /// Call [`Ledger::set_job`] first.
    pub fn set_remains(&mut self, job: JobId, bytes: u64) {
        let Some(job) = self.jobs.get_mut(&job) else { return };
        let before = std::mem::replace(&mut job.remains_bytes, bytes);
        if let Some(account) = self.accounts.get_mut(&job.tenant) {
            account.remains_bytes = account.remains_bytes - before + bytes;
        }
    }

    pub fn remains_bytes(&self, tenant: TenantId) -> u64 {
        self.accounts.get(&tenant).map_or(0, |account| account.remains_bytes)
    }

    pub fn has_too_many_remains(&self, tenant: TenantId) -> bool {
        self.accounts.get(&tenant).is_some_and(Account::has_too_many_remains)
    }
}

impl Account {
    pub(super) fn has_too_many_remains(&self) -> bool {
        self.remains_bytes > self.quota.bytes
    }
}
