//! Finds the cgroup weights by which the kernel gives each tenant its share of a node's cores.
//!
//! The kernel divides a core only among those that want it at that moment, so by plain weights a tenant
//! whose threads wait gets less than its share. Each tenant therefore has a lag on this node, and its weight
//! grows exponentially with that. One that uses less than its share ends up going first, at no cost to the rest.

use crate::parameters::ratio;
use crate::{Claim, MaxMin};
use std::collections::BTreeMap;
use tidewater_model::TenantId;

/// Lags are in seconds of the tenant's share. Each this much multiplies its weight by e.
const GAIN_S: f64 = 0.1;
const MOST_LAG_S: f64 = 0.35;
const MOST_LEAD_S: f64 = 0.2;
/// A tenant that the node waits for has at least this part of its busy rivals' weight. With less, the kernel would
/// leave it without a core for hundreds of milliseconds, in the middle of a move or with a lock held.
const AWAITED_PART: f64 = 0.2;

/// One tenant, since the last step.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub tenant: TenantId,
    /// The planner's.
    pub weight: f64,
    pub used_cpus: f64,
    /// Its threads that have lately wanted a CPU, on average.
    pub runnable: f64,
    /// It has wanted more than its share throughout.
    pub is_hungry: bool,
    /// The node is moving, starting or checkpointing its threads.
    pub is_awaited: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Weight {
    /// As a part of the greatest that there can be.
    pub part: f64,
    /// It is more than the tenant's share is worth, so its workers must pace themselves.
    pub is_inflated: bool,
}

#[derive(Debug, Default)]
pub struct Weighting {
    lags_s: BTreeMap<TenantId, f64>,
}

impl Weighting {
    pub fn step(
        &mut self,
        elapsed_s: f64,
        cpus: f64,
        usages: &[Usage],
    ) -> BTreeMap<TenantId, Weight> {
        let claim = |it: &Usage| Claim {
            weight: it.weight,
            demand: if it.is_hungry { 2.0 * cpus } else { it.used_cpus },
        };
        // What the node itself or a stranger took is missed by all alike.
        let used_cpus: f64 = usages.iter().map(|it| it.used_cpus).sum();
        let is_full = usages.iter().any(|it| it.is_hungry);
        let cpus = if is_full && used_cpus > 0.0 { used_cpus } else { cpus };
        let fair = MaxMin::new(cpus, usages.iter().map(claim));

        for usage in usages {
            let lag_s = self.lags_s.entry(usage.tenant).or_insert(MOST_LAG_S);
            // One that sleeps is owed nothing for that time.
            if usage.used_cpus > 0.0 || usage.is_hungry {
                let lack = (1.0 - ratio(usage.used_cpus, fair.potential(claim(usage)))).max(-3.0);
                // A longer step would overshoot.
                *lag_s =
                    (*lag_s + elapsed_s.min(GAIN_S / 2.0) * lack).clamp(-MOST_LEAD_S, MOST_LAG_S);
            }
        }
        self.recentre(usages);

        let part = |it: &Usage| {
            let share = (fair.potential(claim(it)) / cpus).min(1.0);
            share * ((self.lags_s[&it.tenant] - MOST_LAG_S) / GAIN_S).exp()
        };
        let busy_part = |it: &Usage| if it.runnable > 0.5 { part(it) } else { 0.0 };
        let all_busy: f64 = usages.iter().map(busy_part).sum();
        let weight = |it: &Usage| {
            let rivals = if it.is_awaited { all_busy - busy_part(it) } else { 0.0 };
            let least = (AWAITED_PART * rivals).min(1.0);
            (it.tenant, Weight { part: part(it).max(least), is_inflated: least > part(it) })
        };
        usages.iter().map(weight).collect()
    }

    /// Hungry tenants lag only behind one another. If all drifted to a bound, they could no longer be told apart.
    fn recentre(&mut self, usages: &[Usage]) {
        let hungry = || usages.iter().filter(|it| it.is_hungry).map(|it| it.tenant);
        let lags_s = || hungry().map(|tenant| self.lags_s[&tenant]);
        let Some((least_s, most_s)) = lags_s().reduce(f64::min).zip(lags_s().reduce(f64::max))
        else {
            return;
        };
        let common_s = 0f64.clamp(least_s, most_s);
        hungry().for_each(|tenant| _ = self.lags_s.entry(tenant).and_modify(|it| *it -= common_s));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One core, which the kernel divides by weight among those that want it. The first tenant waits for
    /// `waits` seconds after each that it runs. Returns the CPUs that each got in the end, and its weight.
    fn settle(weights: &[f64], waits: f64, awaited: Option<usize>) -> Vec<(f64, Weight)> {
        let (mut weighting, mut used, mut parts) =
            (Weighting::default(), weights.to_vec(), Vec::new());
        for _ in 0..500 {
            let usages = Vec::from_iter((0..weights.len()).map(|at| Usage {
                tenant: TenantId(at as u32),
                weight: weights[at],
                used_cpus: used[at],
                runnable: 1.0,
                is_hungry: at > 0 || waits == 0.0,
                is_awaited: awaited == Some(at),
            }));
            parts = Vec::from_iter(weighting.step(0.04, 1.0, &usages).into_values());
            let rivals: f64 = parts[1..].iter().map(|it| it.part).sum();
            let first = 1.0 / (1.0 + rivals / parts[0].part + waits);
            used = Vec::from_iter(parts.iter().map(|it| (1.0 - first) * it.part / rivals));
            used[0] = first;
        }
        used.into_iter().zip(parts).collect()
    }

    fn assert_gets(got: &[(f64, Weight)], due: &[f64]) {
        assert!(got.iter().zip(due).all(|(got, due)| (got.0 / due - 1.0).abs() < 0.03), "{got:?}");
    }

    #[test]
    fn a_tenant_whose_threads_wait_still_gets_its_share() {
        assert_gets(&settle(&[0.6, 0.3, 0.1], 0.5, None), &[0.6, 0.3, 0.1]);
    }

    #[test]
    fn one_that_cannot_use_its_share_goes_first_and_the_others_divide_the_rest_by_weight() {
        assert_gets(&settle(&[0.6, 0.3, 0.1], 4.0, None), &[0.2, 0.6, 0.2]);
    }

    #[test]
    fn a_squeezed_tenant_gets_the_core_promptly_while_the_node_waits_for_it_but_is_paced() {
        let squeezed = |awaited| settle(&[0.998, 0.002], 0.0, awaited)[1];
        assert!(squeezed(None).0 < 0.003 && !squeezed(None).1.is_inflated);
        assert!(squeezed(Some(1)).0 > 0.15 && squeezed(Some(1)).1.is_inflated);
    }
}
