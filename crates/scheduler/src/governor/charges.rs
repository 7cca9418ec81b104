//! Charges tenants for the CPU that the node spends on their mail, checkpoints and moves.
//!
//! That work is free while the machine has cores to spare, since it then takes nothing from anybody.
//! On a full machine it comes out of the node's capacity, so everybody would pay for one tenant's
//! flood. There, work that passes an allowance comes out of that tenant's own share.
//! Work that the kernel has timed has no allowance on a node that offers all its cores. Nor has it under a quota, for
//! a minute after the allowance was passed, or the edges of every wave of checkpoints would be free.

use super::capacity::Capacity;
use crate::parameters::{HORIZON_S, READING_S, TOLERANCE, ratio, smooth};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::TenantId;

#[derive(Debug, Default)]
pub struct Charges {
    accounts: BTreeMap<TenantId, Account>,
    totals: BTreeMap<TenantId, Duration>,
    /// The part of those which the kernel timed, and which is not an estimate.
    timed_totals: BTreeMap<TenantId, Duration>,
    charges_all_timed_work: bool,
}

#[derive(Debug, Default)]
struct Account {
    /// The CPUs that the node has lately spent for it, and the part of them that it pays for.
    spent: f64,
    charged: f64,
    /// The part of what was spent that the kernel timed.
    timed: f64,
    /// What it took from others beyond its allowance.
    taken: f64,
    /// For how much longer that is held against it.
    heavy_for_s: f64,
    /// The CPUs that it could have here, its charge included.
    share: f64,
}

impl Charges {
    pub fn for_all_timed_work() -> Self {
        Self { charges_all_timed_work: true, ..Self::default() }
    }

    /// The node has spent so many CPU seconds for each tenant, in `elapsed_s`.
    pub fn note_spending(&mut self, elapsed_s: f64, spent_s: &BTreeMap<TenantId, f64>) {
        spent_s.keys().for_each(|&tenant| _ = self.accounts.entry(tenant).or_default());
        for (tenant, account) in &mut self.accounts {
            let cpus = ratio(spent_s.get(tenant).copied().unwrap_or(0.0), elapsed_s);
            smooth(&mut account.spent, cpus, elapsed_s, READING_S);
        }
    }

    /// Sets the charges, which together are at most the CPUs that the machine fails to deliver.
    /// A tenant that has no worker here, only copies of its checkpoints, pays through its account.
    pub fn assess(
        &mut self,
        elapsed_s: f64,
        capacity: &Capacity,
        timed_s: &BTreeMap<TenantId, f64>,
        is_here: impl Fn(TenantId) -> bool,
    ) {
        self.accounts.retain(|&tenant, account| {
            account.share *= f64::from(is_here(tenant));
            account.spent > 1e-6 || account.share > 0.0
        });
        timed_s.keys().for_each(|&tenant| _ = self.accounts.entry(tenant).or_default());
        let allowance = |it: &Account| TOLERANCE * it.share.max(capacity.cpus() / 2.0);
        // The allowance shrinks as it is passed, since it would come out of the neighbours' shares.
        let excess = |it: &Account| (2.0 * (it.spent - allowance(it))).clamp(0.0, it.spent);
        let lost_cpus = capacity.lost_cpus();
        let part = ratio(lost_cpus, self.accounts.values().map(excess).sum()).min(1.0);
        for (&tenant, account) in &mut self.accounts {
            let timed_s = timed_s.get(&tenant).copied().unwrap_or(0.0);
            account.heavy_for_s =
                if account.taken > 0.0 { HORIZON_S } else { account.heavy_for_s - elapsed_s };
            let charges_all_timed_work =
                self.charges_all_timed_work || (capacity.has_quota() && account.heavy_for_s > 0.0);
            let estimated_s = (account.taken - account.timed).max(0.0) * elapsed_s;
            let paid_s = match charges_all_timed_work {
                true => timed_s,
                false => account.taken.min(account.timed) * elapsed_s,
            };
            for (totals, more_s) in
                [(&mut self.totals, paid_s + estimated_s), (&mut self.timed_totals, paid_s)]
            {
                if more_s > 0.0 {
                    *totals.entry(tenant).or_default() += Duration::from_secs_f64(more_s);
                }
            }
            smooth(&mut account.timed, ratio(timed_s, elapsed_s), elapsed_s, READING_S);
            account.taken = part * excess(account);
            account.charged = account.taken.max(f64::from(charges_all_timed_work) * account.timed);
        }
    }

    /// Counts an estimate of work that the tenant has paid for in another way.
    pub fn add_paid(&mut self, tenant: TenantId, paid_s: f64) {
        if paid_s > 0.0 {
            *self.totals.entry(tenant).or_default() += Duration::from_secs_f64(paid_s);
        }
    }

    /// What is left of the tenant's share for its workers. They always keep a little, to answer with.
    pub fn deduct(&mut self, tenant: TenantId, share: f64) -> f64 {
        let account = self.accounts.entry(tenant).or_default();
        account.share = share;
        (share - account.charged).max(TOLERANCE * share)
    }

    /// The part of the tenant's charge that its share of this node covers.
    pub fn cpus(&self, tenant: TenantId) -> f64 {
        self.accounts.get(&tenant).map_or(0.0, |account| account.charged.min(account.share))
    }

    pub fn timed_cpus(&self) -> f64 {
        self.accounts.values().map(|account| account.timed).sum()
    }

    pub fn all_cpus(&self) -> f64 {
        self.accounts.values().map(|account| account.charged).sum()
    }

    /// Whether its workers have nothing left to give up, so that the work itself must wait.
    pub fn is_exhausted(&self, tenant: TenantId) -> bool {
        self.accounts.get(&tenant).is_some_and(|it| it.taken > (1.0 - 2.0 * TOLERANCE) * it.share)
    }

    /// Whether the node's work for it is past its allowance, and takes from its workers.
    pub fn is_heavy(&self, tenant: TenantId) -> bool {
        self.accounts.get(&tenant).is_some_and(|it| it.taken.min(it.share) > 0.0)
    }

    pub fn timed_totals(&self) -> Vec<(TenantId, Duration)> {
        self.timed_totals.iter().map(|(&tenant, &total)| (tenant, total)).collect()
    }

    /// All that each tenant has been charged.
    pub fn totals(&self) -> Vec<(TenantId, Duration)> {
        self.totals.iter().map(|(&tenant, &total)| (tenant, total)).collect()
    }
}
