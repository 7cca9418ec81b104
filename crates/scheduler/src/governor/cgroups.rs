//! The governor's step on a node whose kernel keeps the shares.

use super::weighting::Usage;
use super::{Governor, Pinning, Worker};
use crate::parameters::ratio;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::TenantId;

/// In a worker's runnable threads for each core that it can use.
const PIN_ABOVE: f64 = 0.4;
const UNPIN_BELOW: f64 = 0.2;

/// A node counts as full for this long after a tenant last wanted more than its share.
const FULL_FOR: Duration = Duration::from_secs(1);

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
        for worker in self.workers.values_mut() {
            let is_inflated = weights[&worker.last.tenant].is_inflated;
            worker.is_paced = self.keeps_room || is_inflated || !worker.last.is_in_cgroup;
        }
        if usages.iter().any(|it| it.is_hungry) {
            self.full_until = now + FULL_FOR;
        }
        self.pin(now < self.full_until);
        weights.into_iter().map(|(tenant, weight)| (tenant, weight.part)).collect()
    }

    /// On a full node the kernel finds no idle core for a runner that wakes, and often puts it behind another of
    /// the same job. So busy workers are pinned there, side by side as far as they fit.
    fn pin(&mut self, is_full: bool) {
        let cores = self.capacity.offered_cpus() as usize;
        for worker in self.workers.values_mut() {
            let width =
                (worker.last.threads as usize).max(worker.runnable.round() as usize).min(cores);
            let least = if worker.pinning.is_some() { UNPIN_BELOW } else { PIN_ABOVE };
            let is_busy = width > 1 && worker.runnable > least * width as f64;
            worker.pinning = (is_full && is_busy && !worker.is_paced)
                .then_some(Pinning { first_core: 0, width });
        }
        // One that keeps every core busy is as much in the way wherever it begins.
        let placed = self
            .workers
            .values_mut()
            .filter(|it| !it.only_computes() || it.last.threads < cores as u64);
        let placed = Vec::from_iter(placed.filter_map(|it| it.pinning.as_mut()));
        let (all, mut before) = (placed.iter().map(|it| it.width).sum::<usize>(), 0);
        for pinning in placed {
            pinning.first_core = cores * before / all;
            before += pinning.width;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Rate, Sample};
    use tidewater_model::JobId;

    /// The rates after two seconds on 8 cores. Each tenant has a worker with so many busy threads, which uses
    /// a CPU for each if it can: more than its rate.
    fn rates(threads: &[u32], expected: Vec<TenantId>) -> Vec<Rate> {
        let (mut governor, mut rates) = (Governor::with_cgroups(8.0), Vec::new());
        governor.set_expected(expected);
        for now in (1..=100).map(|step| step * Duration::from_millis(20)) {
            let samples = Vec::from_iter((0..).zip(threads).map(|(nth, &threads)| Sample {
                job: JobId(nth),
                tenant: TenantId(nth as u32),
                cpu_time: now * threads.min(8),
                runnable_time: now * threads,
                busy_time: now,
                runnable_now: threads.into(),
                threads: threads.into(),
                is_in_cgroup: true,
                ..Sample::default()
            }));
            rates = governor.step(now, &samples, || None).rates;
        }
        rates
    }

    #[test]
    fn small_jobs_are_pinned_side_by_side_and_only_on_a_full_node() {
        let cores = |threads: &[u32]| {
            let rates = rates(threads, Vec::new());
            Vec::from_iter(rates.iter().map(|it| it.pinning.map(|it| (it.first_core, it.width))))
        };
        assert_eq!(cores(&[4, 100, 4, 1]), [Some((0, 4)), Some((0, 8)), Some((4, 4)), None]);
        assert_eq!(cores(&[4, 2]), [None, None]);
    }

    #[test]
    fn workers_are_held_to_their_rates_only_to_keep_room_for_a_tenant_that_is_away() {
        assert!(rates(&[16, 16], vec![TenantId(1)]).iter().all(|it| !it.is_paced && !it.stop));
        assert!(rates(&[16, 16], vec![TenantId(2)]).iter().all(|it| it.is_paced && it.cpus < 3.0));
    }
}
