//! Works out every sum of the ledger afresh. Test builds do so after each decision.

use super::{Entries, Ledger};
use std::collections::BTreeMap;
use tidewater_model::JobId;

impl Ledger {
    /// Panics unless it counts just these jobs, and these entries for each.
    pub fn audit_jobs(&self, jobs: impl Iterator<Item = (JobId, Entries)>) {
        let counted = self.jobs.iter().map(|(&id, job)| (id, job.entries));
        assert_eq!(Vec::from_iter(counted), Vec::from_iter(jobs));
    }

    /// Panics unless every sum agrees with its parts.
    pub fn audit(&self) {
        self.table.audit();
        let mut sums = BTreeMap::<_, (Entries, u64, u64, u64)>::new();
        for job in self.jobs.values() {
            let (entries, restoring, workers, remains_bytes) = sums.entry(job.tenant).or_default();
            entries.replace_part(Entries::default(), job.entries);
            *restoring += job.restoring;
            *workers += self.capacity.workers_for(job.entries.born.threads);
            *remains_bytes += job.remains_bytes;
        }
        for (tenant, it) in &self.accounts {
            let sum = sums.remove(tenant).unwrap_or_default();
            assert_eq!(
                (it.entries, it.restoring, it.workers, it.remains_bytes),
                sum,
                "{}",
                it.name
            );
        }
        let accounts = || self.accounts.values();
        assert_eq!(self.entry_bytes, accounts().map(|it| it.entries.resident_bytes()).sum::<u64>());
        assert_eq!(self.kept_free_bytes, accounts().map(|it| it.kept_free_bytes()).sum::<u64>());
        assert_eq!(self.earmarked_bytes, self.earmarks.values().sum::<u64>());
        assert_eq!(self.unreported_bytes, self.unreported.values().sum::<u64>());
        let mut named = self.regaining.keys().chain(self.quota_waits.keys());
        assert!(named.all(|(_, job)| self.jobs.contains_key(job)), "an ended job keeps quota");
    }
}
