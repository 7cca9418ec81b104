//! The governor's step on a node whose kernel keeps the shares.

use super::weighting::Usage;
use super::{Governor, Worker};
use crate::parameters::ratio;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::TenantId;

/// In a worker's runnable threads for each core.
const PIN_ABOVE: f64 = 0.8;
const UNPIN_BELOW: f64 = 0.5;

impl Governor {
    /// Returns the cgroups' weights, and chooses the workers that must be paced or pinned as well.
    pub(super) fn weigh(
        &mut self,
        now: Duration,
        elapsed_s: f64,
        worked_s: &BTreeMap<TenantId, f64>,
    ) -> Vec<(TenantId, f64)> {
        let Some(weighting) = &mut self.weighting else { return Vec::new() };
        self.awaited.retain(|_, until| now < *until);
        let mut tenants = BTreeMap::from_iter(self.awaited.keys().map(|&it| (it, Vec::new())));
        self.workers.values().for_each(|it| tenants.entry(it.last.tenant).or_default().push(it));
        let unlisted = self.weights.values().copied().reduce(f64::max).unwrap_or(1.0);
        let usage = |(&tenant, workers): (&TenantId, &Vec<&Worker>)| {
            let worked_cpus = ratio(worked_s.get(&tenant).copied().unwrap_or(0.0), elapsed_s);
            // One that has only its checkpoints here is served elsewhere, and gets what any awaited tenant does.
            let unlisted = if workers.is_empty() { f64::EPSILON } else { unlisted };
            Usage {
                tenant,
                weight: self.weights.get(&tenant).copied().unwrap_or(unlisted),
                used_cpus: worked_cpus + workers.iter().map(|it| it.last_used).sum::<f64>(),
                runnable: workers.iter().map(|it| it.runnable).sum(),
                is_hungry: workers.iter().any(|it| it.backlogged && it.runnable > it.rate),
                is_awaited: self.awaited.contains_key(&tenant),
            }
        };
        let usages = Vec::from_iter(tenants.iter().map(usage));
        let weights = weighting.step(elapsed_s, self.cpus, &usages);
        // No weight can keep a core idle for a tenant that is away.
        let keeps_room = self.expected.iter().any(|it| tenants.get(it).is_none_or(Vec::is_empty));
        let cores = self.capacity.offered_cpus();
        for worker in self.workers.values_mut() {
            let is_inflated = weights[&worker.last.tenant].is_inflated;
            worker.is_paced = keeps_room || is_inflated || !worker.last.is_in_cgroup;
            let least = if worker.is_pinned { UNPIN_BELOW } else { PIN_ABOVE };
            worker.is_pinned = !worker.is_paced && worker.runnable > least * cores;
        }
        weights.into_iter().map(|(tenant, weight)| (tenant, weight.part)).collect()
    }
}
