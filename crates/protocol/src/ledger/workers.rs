//! Bounds the memory that a tenant's workers take for themselves.
//!
//! A job has a worker on each node where it has a thread. Where those are is the planner's choice, so it
//! must not decide whether an allocation fits. A job therefore counts for all the workers that it could
//! have, against an allowance beside the quota: as much memory again, and a few workers more, so that any
//! one job fits.
//!
//! Invariant: nodes that come or go take no spawn from jobs that run already. Those go on being judged by
//! the cluster that they were admitted to, since a larger one gives no single node more of their workers.

use super::{Asker, Capacity, Ledger};
use std::collections::BTreeSet;
use tidewater_model::units::Size;
use tidewater_model::{JobId, TenantId};

/// What a node sets aside for each worker.
pub const WORKER_BYTES: u64 = 10 << 20;
/// Every tenant may have these, and one for each node.
const FREE_WORKERS: u64 = 8;

impl Capacity {
    pub(super) fn workers_for(self, threads: u64) -> u64 {
        threads.min(self.nodes)
    }
}

impl Ledger {
    /// How many nodes a job that is admitted now is judged by.
    pub fn nodes(&self) -> u64 {
        self.capacity.nodes
    }

    pub fn set_admitted_with(&mut self, job: JobId, nodes: u64) {
        self.jobs.entry(job).and_modify(|job| job.admitted_with = Some(nodes));
    }

    /// Whether the tenant's jobs, as they are now, fit in a cluster that one of them was admitted to.
    fn fits_as_admitted(&self, tenant: TenantId, spare_workers: u64) -> bool {
        let jobs = Vec::from_iter(self.jobs.values().filter(|job| job.tenant == tenant));
        let sizes = jobs.iter().filter_map(|job| job.admitted_with);
        BTreeSet::from_iter(sizes).into_iter().any(|nodes| {
            let workers: u64 = jobs.iter().map(|job| job.entries.born.threads.min(nodes)).sum();
            workers <= spare_workers + nodes
        })
    }

    pub(super) fn recount_workers(&mut self) {
        self.accounts.values_mut().for_each(|account| account.workers = 0);
        for job in self.jobs.values() {
            let workers = self.capacity.workers_for(job.entries.born.threads);
            self.accounts.entry(job.tenant).and_modify(|account| account.workers += workers);
        }
    }

    pub(super) fn allowed_workers(&self, tenant: TenantId) -> u64 {
        self.accounts[&tenant].quota.bytes / WORKER_BYTES + FREE_WORKERS + self.capacity.nodes
    }

    pub(super) fn is_past_allowed_workers(&self, tenant: TenantId) -> bool {
        self.accounts[&tenant].workers > self.allowed_workers(tenant)
    }

    /// Why the tenant may not have more threads. A node does not say which job it wants them for, so
    /// spawns are refused only once earlier ones have passed the allowance.
    pub(super) fn lack_of_workers(
        &self,
        tenant: TenantId,
        asker: Asker,
        threads: u64,
    ) -> Option<String> {
        let account = &self.accounts[&tenant];
        let allowed = self.allowed_workers(tenant);
        let spare_workers = allowed - self.capacity.nodes;
        let is_new_job = matches!(asker, Asker::Submission(_));
        let more = if is_new_job { self.capacity.workers_for(threads) } else { 0 };
        let (name, workers) = (&account.name, account.workers + more);
        let is_past = threads > 0 && workers > allowed;
        (is_past && (is_new_job || !self.fits_as_admitted(tenant, spare_workers))).then(|| {
            format!(
                "the jobs of tenant {name} could need {workers} workers of {} each, one for each \
                 job on each node, but its quota of memory allows {allowed}; run fewer jobs at \
                 once, or raise it with `tidewater tenant set {name} --max-memory SIZE`",
                Size(WORKER_BYTES)
            )
        })
    }
}
