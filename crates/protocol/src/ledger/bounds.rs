//! Leaves the next leader a *bound* on what each tenant with a quota has leased and is owed.
//!
//! Only a leader knows what a lost thread held. Its successor learns what the living have leased, and takes
//! the lost to be owed the rest of the bound. Until all have reported, it takes the whole bound to be in use.
//!
//! Invariant: no grant is shown before a bound that covers it is saved. Bounds move in steps, so few grants wait.

use super::{ANYTHING, Account, Ledger};
use tidewater_model::{Amount, TenantId};

/// A quota has so many steps.
const STEPS: u64 = 16;

impl Ledger {
    /// Takes the bound that an earlier leader saved.
    pub fn inherit_bound(&mut self, tenant: TenantId, bound: Amount) {
        if let Some(account) = self.accounts.get_mut(&tenant) {
            (account.bound, account.saved_bound) = (Some(bound), Some(bound));
            self.has_inherited_bounds = true;
        }
    }

    /// The bounds that must be saved before anything that has been decided is shown.
    pub fn take_changed_bounds(&mut self) -> Vec<(TenantId, Amount)> {
        self.apply_inherited_bounds();
        let changed = std::mem::take(&mut self.changed);
        let change = |tenant| {
            let account = self.accounts.get_mut(&tenant)?;
            if self.unreported.is_empty() {
                account.bound = Some(account.next_bound(self.table.usage(Some(tenant)).leased()));
            }
            let bound = account.bound?;
            (account.saved_bound.replace(bound).unwrap_or(ANYTHING) != bound)
                .then_some((tenant, bound))
        };
        changed.into_iter().filter_map(change).collect()
    }

    /// The tenant's leases have grown. While their sum is not known, the inherited bound grows with them.
    pub(super) fn cover(&mut self, tenant: TenantId, growth: Amount) {
        self.changed.insert(tenant);
        let bound = self.accounts.get_mut(&tenant).and_then(|account| account.bound.as_mut());
        if let Some(bound) = bound.filter(|_| !self.unreported.is_empty()) {
            *bound += growth;
        }
    }

    /// A job that has lost threads waits for the most that they can have had. An equal part of the least is kept for it.
    fn bound_unseen_losses(&mut self) {
        let losers =
            Vec::from_iter(self.regaining.keys().copied().filter(|it| !self.jobs[&it.1].is_new));
        for &(tenant, id) in &losers {
            let account = &self.accounts[&tenant];
            let Some(bound) = account.bound.filter(|it| it.bytes != ANYTHING.bytes) else {
                continue;
            };
            let most_bytes = (bound - self.table.usage(Some(tenant)).leased()).bytes;
            let least_bytes = most_bytes.saturating_sub(account.quota.bytes / STEPS * 2);
            self.keep_for(
                id,
                least_bytes / losers.iter().filter(|it| it.0 == tenant).count() as u64,
            );
            let bound_bytes = self.pinned(id).bytes + most_bytes;
            self.jobs.entry(id).and_modify(|job| job.bound_bytes = bound_bytes);
        }
    }

    /// Acts once, when every inherited session has reported or ended.
    pub(super) fn apply_inherited_bounds(&mut self) {
        if !self.unreported.is_empty() || !std::mem::take(&mut self.has_inherited_bounds) {
            return;
        }
        self.changed.extend(self.accounts.keys());
        self.bound_unseen_losses();
        for (&tenant, account) in self.accounts.iter_mut().filter(|it| it.1.restoring > 0) {
            let Some(bound) = account.bound else { continue };
            let rest = bound - self.table.usage(Some(tenant)).leased();
            if bound.threads != ANYTHING.threads {
                account.owed.threads = rest.threads;
            }
            if bound.bytes != ANYTHING.bytes {
                account.owed.bytes = rest.bytes;
            }
        }
    }
}

impl Account {
    fn next_bound(&self, leased: Amount) -> Amount {
        let (saved, total) = (self.bound.unwrap_or(ANYTHING), leased + self.owed);
        Amount {
            threads: next_bound(saved.threads, total.threads, self.quota.threads),
            bytes: next_bound(saved.bytes, total.bytes, self.quota.bytes),
        }
    }
}

/// It is less than two steps above `total`.
fn next_bound(saved: u64, total: u64, quota: u64) -> u64 {
    let step = (quota / STEPS).max(1);
    if quota == u64::MAX {
        u64::MAX
    } else if saved >= total && saved - total < 2 * step {
        saved
    } else {
        total.checked_next_multiple_of(step).unwrap_or(u64::MAX)
    }
}
