//! Leaves the next leader a *bound* on what each tenant with a quota has leased and is owed.
//!
//! Only a leader knows what a lost thread held. Its successor learns what the living have leased, and takes
//! the lost to be owed the rest of the bound.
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
            (account.bound, self.has_inherited_bounds) = (Some(bound), true);
        }
    }

    /// The bounds that must be saved before anything that has been decided is shown.
    pub fn take_changed_bounds(&mut self) -> Vec<(TenantId, Amount)> {
        if !self.unreported.is_empty() {
            return Vec::new();
        }
        self.apply_inherited_bounds();
        let change = |(tenant, account): (&TenantId, &mut Account)| {
            let (saved, bound) = (account.bound.unwrap_or(ANYTHING), account.next_bound());
            (bound != saved).then(|| (*tenant, *account.bound.insert(bound)))
        };
        self.accounts.iter_mut().filter_map(change).collect()
    }

    /// Acts once, when every inherited session has reported or ended.
    pub(super) fn apply_inherited_bounds(&mut self) {
        if !self.unreported.is_empty() || !std::mem::take(&mut self.has_inherited_bounds) {
            return;
        }
        for account in self.accounts.values_mut().filter(|it| it.restoring > 0) {
            let Some(bound) = account.bound else { continue };
            let rest = bound - account.leased;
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
    fn next_bound(&self) -> Amount {
        let (saved, total) = (self.bound.unwrap_or(ANYTHING), self.leased + self.owed);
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
