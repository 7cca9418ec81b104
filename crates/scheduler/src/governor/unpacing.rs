//! Lets a tenant run unpaced while it has a whole machine nearly to itself.
//!
//! Pacing keeps workers to what the node usually has left after its own work. That varies from moment to
//! moment, so some CPU stands idle. It is worth that only where there is a share to keep for another tenant.

use super::Governor;
use crate::parameters::TOLERANCE;
use std::collections::BTreeMap;
use tidewater_model::TenantId;

/// With more runners than this for each core, the node's own threads would wait long for theirs.
const MOST_RUNNERS: f64 = 4.0;

impl Governor {
    pub(super) fn unpace_sole_tenant(&mut self) {
        let sole = self.sole_tenant();
        self.workers.values_mut().for_each(|it| it.is_paced = Some(it.last.tenant) != sole);
    }

    fn sole_tenant(&self) -> Option<TenantId> {
        if !self.offers_all_cores || self.capacity.has_quota() || !self.expected.is_empty() {
            return None;
        }
        let cores = self.capacity.offered_cpus();
        let mut runners = BTreeMap::<TenantId, f64>::new();
        for worker in self.workers.values() {
            *runners.entry(worker.last.tenant).or_default() += worker.demand().min(cores);
        }
        let (&tenant, &most) = runners.iter().max_by(|a, b| a.1.total_cmp(b.1))?;
        let others = runners.values().sum::<f64>() - most;
        let is_sole = most > cores / 2.0 && others < (TOLERANCE * cores).min(0.5);
        (is_sole && most <= MOST_RUNNERS * cores).then_some(tenant)
    }
}
