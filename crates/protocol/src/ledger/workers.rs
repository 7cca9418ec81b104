//! Bounds the memory that a tenant's workers take for themselves.
//!
//! A job has a worker on each node where it has a thread. Where those are is the planner's choice, so it
//! must not decide whether an allocation fits. A job therefore counts for all the workers that it could
//! have, against an allowance beside the quota: as much memory again, and a few workers more, so that any
//! one job fits.

use super::{Account, Asker, Capacity, Ledger};
use tidewater_model::units::Size;

/// What a node sets aside for each worker.
const WORKER_BYTES: u64 = 10 << 20;
/// Every tenant may have these, and one for each node.
const FREE_WORKERS: u64 = 8;

impl Capacity {
    pub(super) fn workers_for(self, threads: u64) -> u64 {
        threads.min(self.nodes)
    }
}

impl Ledger {
    pub(super) fn recount_workers(&mut self) {
        self.accounts.values_mut().for_each(|account| account.workers = 0);
        for (tenant, born, _) in self.jobs.values() {
            let workers = self.capacity.workers_for(born.threads);
            self.accounts.entry(*tenant).and_modify(|account| account.workers += workers);
        }
    }

    /// Why the tenant may not have more threads. A node does not say which job it wants them for, so
    /// spawns are refused only once earlier ones have passed the allowance.
    pub(super) fn lack_of_workers(
        &self,
        account: &Account,
        asker: Asker,
        threads: u64,
    ) -> Option<String> {
        let more = match asker {
            Asker::Submission(_) => self.capacity.workers_for(threads),
            Asker::Node(..) => 0,
        };
        let allowed = account.quota.bytes / WORKER_BYTES + self.capacity.nodes + FREE_WORKERS;
        let (name, workers) = (&account.name, account.workers + more);
        (threads > 0 && workers > allowed).then(|| {
            format!(
                "the jobs of tenant {name} could need {workers} workers of {} each, one for each \
                 job on each node, but its quota of memory allows {allowed}; run fewer jobs at \
                 once, or raise it with `tidewater tenant set {name} --max-memory SIZE`",
                Size(WORKER_BYTES)
            )
        })
    }
}
